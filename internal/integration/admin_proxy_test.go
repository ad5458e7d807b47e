package integration

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
)

// adminRequest is a request to an administration listener, which a test can send any number of times.
type adminRequest struct {
	method, target string
	header         http.Header
	body           []byte
}

// isChange reports whether the request is an action other than a dry run.
func (request adminRequest) isChange() bool {
	return request.method == http.MethodPost && !bytes.Contains(request.body, []byte(`"dry_run":true`))
}

// sendTo returns the status 0 if there is no response.
func (request adminRequest) sendTo(c *testCluster, slot int) (status int, body []byte) {
	outgoing, err := http.NewRequestWithContext(c.t.Context(), request.method, c.getAdminURL(slot)+request.target, bytes.NewReader(request.body))
	if err != nil {
		return 0, nil
	}
	outgoing.Header, outgoing.Close = request.header.Clone(), true
	response, err := http.DefaultClient.Do(outgoing)
	if err != nil {
		return 0, nil
	}
	defer func() { _ = response.Body.Close() }()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}

// startAdminProxy returns two URLs, as for --admin-url. If handle returns the status 0, the connection is closed.
func (c *testCluster) startAdminProxy(handle func(adminRequest) (status int, body []byte)) string {
	var urls []string
	for range 2 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
			requestBody, _ := io.ReadAll(incoming.Body)
			status, body := handle(adminRequest{incoming.Method, incoming.RequestURI, incoming.Header, requestBody})
			if status == 0 {
				panic(http.ErrAbortHandler)
			}
			writer.WriteHeader(status)
			_, _ = writer.Write(body)
		}))
		c.t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return strings.Join(urls, ",")
}

func (c *testCluster) startCommandAt(adminURLs, token, commandLine string, arguments ...string) *process {
	arguments = append(arguments, "--admin-url", adminURLs, "--token-file", c.writeFile(token+".token", token))
	return startProcess(c.t, append(strings.Fields(commandLine), arguments...)...)
}

// captureAction runs a command, and returns the first action that it sent.
func (c *testCluster) captureAction(commandLine string, arguments ...string) (_ adminRequest, output string) {
	actions := make(chan adminRequest, 100)
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if request.isChange() {
			actions <- request
		}
		return request.sendTo(c, 0)
	})
	output = c.startCommandAt(urls, c.token, commandLine, arguments...).requireExit(c.t, 0, "")
	return <-actions, strings.TrimSpace(output)
}

// isTokenValid waits for a definite answer.
func (c *testCluster) isTokenValid(token string) bool {
	var status int
	waitUntil(c.t, "the token is confirmed or refused", func() bool {
		status, _ = sendRequest(http.MethodGet, c.getAdminURL(0)+"/v1/settings", token, "")
		return status == http.StatusOK || status == http.StatusForbidden || status == http.StatusUnauthorized
	})
	return status != http.StatusUnauthorized
}

func (c *testCluster) requireValidity(expected bool, tokens ...string) {
	c.t.Helper()
	for index, token := range tokens {
		if c.isTokenValid(token) != expected {
			c.t.Fatalf("the validity of the token at index %d is not %t", index, expected)
		}
	}
}
