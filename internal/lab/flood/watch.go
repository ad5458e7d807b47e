package flood

import (
	"bufio"
	"fmt"
	"io"
	"net"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
)

// sendWatch follows as many keys as a request allows, alternately distinct and absent ones, so that the node shares
// none with another follower. It keeps an accepted stream for one mean interval.
func (s *stream) sendWatch(connection net.Conn) (isReusable bool) {
	sender := s.sender
	s.request = fmt.Appendf(s.request[:0], "GET %s", publicapi.WatchPath)
	for index, separator := 0, '?'; index < publicapi.MaxBatchKeys; index, separator = index+1, '&' {
		kind := []scenario.FloodRequests{scenario.RequestsDistinct, scenario.RequestsAbsent}[index%2]
		s.request = fmt.Appendf(s.request, "%ckey=%s", separator, sender.keys.GetName(sender.drawKey(kind, s.random)))
	}
	s.request = fmt.Appendf(s.request, " HTTP/1.1\r\nHost: %s\r\n\r\n", s.address)
	var header fasthttp.ResponseHeader
	switch _, err := connection.Write(s.request); {
	case err != nil || header.Read(bufio.NewReader(connection)) != nil:
		sender.FailedCount.Add(1)
	case header.StatusCode() != fasthttp.StatusOK:
		sender.RefusedCount.Add(1)
	default:
		sender.AnsweredCount.Add(1)
		if connection.SetDeadline(s.scheduled.Add(s.meanInterval)) == nil {
			_, _ = io.Copy(io.Discard, connection) // The deadline ends the stream.
		}
	}
	return false
}
