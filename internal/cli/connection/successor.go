package connection

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/google/renameio/v2"

	"github.com/jorvik-press/shiftkv/client"
)

// successorFileSuffix names the file beside an endpoints file that keeps later commands from going back to its cluster.
const successorFileSuffix = ".successor"

// loadEndpointsFile returns the list in path. current is that list, or that of the successor to which an earlier command has moved.
func loadEndpointsFile(path string) (list, current *client.EndpointList, _ error) {
	list, err := LoadEndpointList(path)
	if err != nil {
		return nil, nil, fmt.Errorf("endpoints file %q: %w", path, err)
	}
	switch successor, err := LoadEndpointList(path + successorFileSuffix); {
	case err == nil && successor.Succeeds(list.GetClusterID()):
		return list, successor, nil
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, nil, fmt.Errorf("endpoints file %q: %w", path+successorFileSuffix, err)
	}
	return list, list, nil
}

// WithoutRecordedMove returns settings for the cluster in --endpoints-file, even if an earlier command has left it.
func (settings Settings) WithoutRecordedMove() Settings {
	if list := settings.namedList; list != nil {
		settings.Endpoints, settings.ClusterID = list.GetURLs(), list.GetClusterID()
	}
	return settings
}

// newSuccessorRecorder returns client.Config.OnSuccessor for a client that has the list in path.
func newSuccessorRecorder(path string, notices io.Writer) func(*client.EndpointList) {
	return func(list *client.EndpointList) {
		content, err := list.MarshalJSON()
		if err == nil {
			err = renameio.WriteFile(path+successorFileSuffix, append(content, '\n'), 0o644)
		}
		if err != nil {
			fmt.Fprintf(notices, "Moved to the successor cluster %s, but cannot record that for later commands: %v. Replace %s with its list.\n", list.GetClusterID(), err, path)
		} else {
			fmt.Fprintf(notices, "Moved to the successor cluster %s, whose list is now in %s.\n", list.GetClusterID(), path+successorFileSuffix)
		}
	}
}
