package publichandler

import (
	"github.com/google/uuid"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

const (
	// maxEchoedWriteIDSize limits how much of a malformed write ID is repeated in the response.
	maxEchoedWriteIDSize = 64
	// writeIDCommand prints a new UUIDv7 in a POSIX shell. It has no character that JSON escapes, so it can be copied from
	// a raw response.
	writeIDCommand = `t=$(date +%s)000; printf %08x-%04x-7%.3s-8%.3s-%s%s%s $((t/65536)) $((t%65536)) $(od -An -N10 -tx2 /dev/urandom)`
	writeIDAdvice  = "send a new UUIDv7 with each write in the header " + publicapi.WriteIDHeader +
		", for example by adding this to curl: -H " + publicapi.WriteIDHeader + ":$(" + writeIDCommand + ")"
)

// getWriteIDText removes the quotes of a structured-field string (RFC 9651, section 3.3.3), which is the form of
// Idempotency-Key in its IETF draft.
func getWriteIDText(request *listener.Request) (text []byte, isPresent bool) {
	if text, isPresent = request.Headers.GetHeader(publicapi.WriteIDCopyHeader); !isPresent {
		text, isPresent = request.Headers.GetHeader(publicapi.WriteIDHeader)
	}
	if isQuoted := len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"'; isQuoted {
		text = text[1 : len(text)-1]
	}
	return text, isPresent
}

// getEchoedWriteID returns the write_id for a refusal of request, whose ID may be malformed.
func getEchoedWriteID(request *listener.Request) string {
	text, _ := getWriteIDText(request)
	return string(text[:min(len(text), maxEchoedWriteIDSize)])
}

// parseWriteIDHeader returns the zero ID for a request that has none.
func parseWriteIDHeader(request *listener.Request) (wire.WriteID, *publicapi.Problem) {
	text, isPresent := getWriteIDText(request)
	if !isPresent {
		return wire.WriteID{}, nil
	}
	id, problem := parseWriteID(string(text))
	if problem != nil {
		problem = problem.WithDetail("%s, because its time determines when its result expires; %s", problem.Detail, writeIDAdvice)
	}
	return id, problem
}

// checkWriteIDIsPresent refuses a write with a cluster ID and a zero id. Its sender follows the rules for a client, which
// give each write an ID, so a proxy has removed that. If the write were saved, the ID would resolve as failed.
func checkWriteIDIsPresent(request *listener.Request, id wire.WriteID) *publicapi.Problem {
	if _, isBound := request.Headers.GetHeader(publicapi.ClusterIDHeader); !isBound || id != (wire.WriteID{}) {
		return nil
	}
	return publicapi.ErrWriteIDRequired.WithDetail("the request has %s, but no write ID, which a proxy may have removed; send it in the URL, as in %s?write_id=UUID&key=KEY",
		publicapi.ClusterIDHeader, publicapi.KeyValuePath)
}

// formatWriteID returns an empty string for the zero ID.
func formatWriteID(id wire.WriteID) string {
	if id == (wire.WriteID{}) {
		return ""
	}
	return uuid.UUID(id).String()
}

func parseWriteID(text string) (wire.WriteID, *publicapi.Problem) {
	id, err := publicapi.ParseWriteID(text)
	if err != nil {
		return wire.WriteID{}, publicapi.ErrInvalidWriteID.WithDetail("%v", err)
	}
	return wire.WriteID(id), nil
}
