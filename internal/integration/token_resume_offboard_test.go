package integration

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
)

func TestTokenFileOfADepartedOperatorIsNotResumed(t *testing.T) {
	t.Parallel()
	for name, isTokenShared := range map[string]bool{"own token": false, "shared token": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			operatorToken, outputPath := c.token, c.getPath("tokens.jsonl")
			if !isTokenShared {
				operatorToken = strings.TrimSpace(c.runCommand("token create --role admin,write --holder alice"))
			}
			command := "token create --role write --output " + outputPath + " --file " + c.writeFile("tokens.csv", "holder,prefix\ngazette,b/\n")
			urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
				if request.isChange() {
					return http.StatusTeapot, nil
				}
				return request.sendTo(c, 0)
			})
			c.startCommandAt(urls, operatorToken, command).requireExit(t, 1, "418")
			var checkpoint struct{ Secrets []string }
			requireNoError(t, json.Unmarshal([]byte(c.readFile(outputPath+".pending")), &checkpoint))
			if isTokenShared {
				c.runCommand("offboard --no-tokens --new-token-file", c.getPath("new.token"))
				c.token = strings.TrimSpace(c.readFile(c.getPath("new.token")))
			} else {
				c.runCommand("token revoke --holder alice")
			}
			c.startCommand(c.token, command).requireExit(t, 1, "may know the secrets")
			c.requireValidity(false, checkpoint.Secrets[0])
		})
	}
}

func TestTokenFileThatADepartedOperatorReadIsNotResumed(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"second operator", "earlier release", "mistyped token"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			bobToken, outputPath := strings.TrimSpace(c.runCommand("token create --role admin,write --holder bob")), c.getPath("tokens.jsonl")
			command := "token create --role write --output " + outputPath + " --file " + c.writeFile("tokens.csv", "holder,prefix\ngazette,b/\n")
			urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
				if request.isChange() {
					return http.StatusTeapot, nil
				}
				return request.sendTo(c, 0)
			})
			c.startCommandAt(urls, c.token, command).requireExit(t, 1, "418")
			var checkpoint map[string]any
			requireNoError(t, json.Unmarshal([]byte(c.readFile(outputPath+".pending")), &checkpoint))
			switch variant {
			case "second operator":
				c.startCommandAt(urls, bobToken, command).requireExit(t, 1, "418")
			case "mistyped token":
				c.startCommand(bobToken+"x", command).requireExit(t, 1, "token")
			default:
				delete(checkpoint, "CreatorID")
				content, err := json.Marshal(checkpoint)
				requireNoError(t, err)
				c.writeFile("tokens.jsonl.pending", string(content))
			}
			c.runCommand("token revoke --holder bob")
			if variant == "mistyped token" {
				c.runCommand(command)
			} else {
				c.startCommand(c.token, command).requireExit(t, 1, "may know the secrets")
			}
			c.requireValidity(variant == "mistyped token", checkpoint["Secrets"].([]any)[0].(string))
		})
	}
}
