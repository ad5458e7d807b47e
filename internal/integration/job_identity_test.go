package integration

import (
	"crypto/rand"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
)

// identityCase is the first of two commands.
type identityCase struct {
	*jobCluster
	// arguments has the path of the input at index 0, and ends with the name of the job.
	command, arguments []string
	// otherToken has no prefix, and prefixAdministrator has "a/". Each is a flag.
	otherToken, prefixAdministrator string
}

// identityCommands read a file. Each job stores "a/key" and "a/later".
var identityCommands = map[string]struct {
	command, flags []string
	isStart        func(*http.Request) bool
}{
	"import":              {command: []string{"import"}},
	"restore of a prefix": {command: []string{"backup", "restore"}, flags: []string{"--overwrite", "--prefix", "a/"}},
	"restore":             {command: []string{"backup", "restore"}, flags: []string{"--overwrite"}, isStart: isRestoreStart},
}

// repetitionKinds each return the arguments of the second command. A new job overwrites the write in between.
var repetitionKinds = map[string]struct {
	getArguments func(c identityCase) []string
	// value is that of "a/key" afterwards. decidingFlag, unless empty, permits a refusal that names it.
	value        string
	isNewJob     bool
	decidingFlag string
	// commandNames, unless nil, selects among identityCommands.
	commandNames []string
	// afterCompletion, unless nil, follows the first command, which is then not killed.
	afterCompletion func(c identityCase)
}{
	"same file": {value: "wrong", getArguments: func(c identityCase) []string { return c.arguments }},
	"copy": {value: "wrong", decidingFlag: "--same-input", getArguments: func(c identityCase) []string {
		return c.replaceInput("copy")
	}},
	"same file after a killed copy": {value: "wrong", decidingFlag: "--same-input", getArguments: func(c identityCase) []string {
		c.killAfterRunStart(slices.Concat(c.command, c.replaceInput("copy")))
		return c.arguments
	}},
	"correction": {value: "right", isNewJob: true, decidingFlag: "--job", getArguments: func(c identityCase) []string {
		return c.replaceInput("right")
	}},
	"correction after a killed repetition": {value: "right", isNewJob: true, decidingFlag: "--job", getArguments: func(c identityCase) []string {
		c.killAfterRunStart(slices.Concat(c.command, c.arguments))
		return c.replaceInput("right")
	}},
	"another token": {value: "wrong", decidingFlag: "--job", getArguments: func(c identityCase) []string {
		return slices.Concat(c.arguments, []string{c.otherToken})
	}},
	"same file after a killed attempt of another token": {value: "wrong", commandNames: []string{"import"}, getArguments: func(c identityCase) []string {
		// Without an earlier start, the job would be the other token's.
		if len(c.listOpenImports()) > 0 {
			c.killAfterRunStart(slices.Concat(c.command, c.arguments, []string{c.otherToken}))
		}
		return c.arguments
	}},
	"same file after the abort of an empty run": {value: "wrong", commandNames: []string{"import"}, getArguments: func(c identityCase) []string {
		if runs := c.listOpenImports(); len(runs) > 0 {
			c.killAfterRunStart(slices.Concat(c.command, c.replaceInput("copy")))
			c.requireRun(0, "", "import", "abort", c.listOpenImports()[len(runs)].ID)
		}
		return c.arguments
	}},
	"same file after a finish with a prefix": {value: "wrong", commandNames: []string{"import"}, getArguments: func(c identityCase) []string {
		for _, run := range c.listOpenImports() {
			c.requireRun(1, "has not processed all keys", "import", "finish", run.ID, c.prefixAdministrator)
		}
		return c.arguments
	}},
	"rollback of a plain import": {value: "wrong", decidingFlag: "--job", getArguments: func(c identityCase) []string { return c.arguments },
		afterCompletion: func(c identityCase) {
			_, err := c.client.Import(c.Context(), []client.Entry{{Key: "a/key", Value: []byte("plain")}}, client.ImportOptions{})
			requireNoError(c.T, err)
		},
	},
	"same file after a completion without --overwrite": {value: "wrong", commandNames: []string{"restore"}, getArguments: func(c identityCase) []string {
		// Without the flag, other data is refused until the restore has stored its keys.
		completion := c.startCommand(slices.DeleteFunc(slices.Concat(c.command, c.arguments), func(flag string) bool { return flag == "--overwrite" })...)
		waitUntil(c.T, "the command without --overwrite exits", completion.hasExited)
		if completion.command.ProcessState.Success() {
			c.requireRun(0, "already complete", slices.Concat(c.command, c.arguments)...)
		}
		return c.arguments
	}},
	"new name": {value: "wrong", isNewJob: true, getArguments: func(c identityCase) []string {
		return slices.Concat(c.arguments, []string{"--job", rand.Text()})
	}},
}

func (c identityCase) killAfterRunStart(arguments []string) {
	c.runUntilMatch(func(_ int, request *http.Request) bool { return request.URL.Query().Has("job") }, nil, arguments)
}

func (c identityCase) replaceInput(name string) []string {
	return slices.Concat([]string{c.getPath(name)}, c.arguments[1:])
}

// writeIdentityInputs creates the files "wrong", its "copy" and "right". Those of an import have one sample.
func (c *jobCluster) writeIdentityInputs(isBackup bool) {
	var padding strings.Builder
	for padding.Len() < 140<<10 {
		padding.WriteString(rand.Text())
	}
	for _, value := range []string{"right", "wrong"} {
		var lines string
		for _, entry := range [][2]string{{"a/first", padding.String()}, {"a/key", value}, {"a/later", "input"}, {"a/last", padding.String()}} {
			lines += formatLines(c.T, map[string]string{entry[0]: entry[1]})
		}
		if !isBackup {
			c.writeFile(value, lines)
			continue
		}
		c.requireRun(0, "", "import", c.writeFile("lines", lines))
		c.requireRun(0, "", "backup", "create", c.getPath(value))
	}
	c.writeFile("copy", c.readFile("wrong"))
}

func (c *jobCluster) readIdentityValues() map[string]string {
	values := map[string]string{}
	for _, key := range []string{"a/key", "a/later"} {
		item, err := c.client.Get(c.Context(), key)
		requireNoError(c.T, err)
		values[key] = string(item.Value)
	}
	return values
}

// Each command is killed after each of its requests, and finally not at all. A client writes, and a second command runs.
// That exits with 0 only with its job done, and is otherwise refused with a flag that completes it.
func TestSecondCommandIsTheSameJobOrANewOneOrRefused(t *testing.T) {
	t.Parallel()
	for commandName, command := range identityCommands {
		for kindName, kind := range repetitionKinds {
			if kind.commandNames != nil && !slices.Contains(kind.commandNames, commandName) {
				continue
			}
			t.Run(commandName+"/"+kindName, func(t *testing.T) {
				t.Parallel()
				cluster := &jobCluster{bulkCluster: startBulkCluster(t, 1), laterWrites: []string{"a/later=later"}}
				cluster.writeIdentityInputs(command.command[0] == "backup")
				c := identityCase{jobCluster: cluster, command: command.command}
				c.otherToken = c.createArchivedToken("other", "--role", "admin,write").fileFlag
				c.prefixAdministrator = c.createArchivedToken("administrator", "--role", "admin,write", "--prefix", "a/").fileFlag
				firstNumber := 1
				if kind.afterCompletion != nil {
					firstNumber = math.MaxInt32
				}
				for number, wasKilled := firstNumber, true; wasKilled; number++ {
					c.applyWrites(c.client, "a/key=damaged", "a/later=damaged")
					c.arguments = slices.Concat([]string{c.getPath("wrong")}, command.flags, []string{"--job", fmt.Sprint(number)})
					first := c.runUntilRequest(number, command.isStart, slices.Concat(c.command, c.arguments))
					expected := map[string]string{"a/key": kind.value, "a/later": "input"}
					if wasKilled = first.wasKilled; first.hasStarted || !wasKilled {
						if c.sendLaterWrites(expected); kind.isNewJob {
							expected["a/later"] = "input"
						}
					}
					if kind.afterCompletion != nil {
						kind.afterCompletion(c)
					}
					arguments := slices.Concat(c.command, kind.getArguments(c))
					second := c.startCommand(arguments...)
					waitUntil(t, "the second command exits", second.hasExited)
					if !second.command.ProcessState.Success() && kind.decidingFlag != "" {
						second.requireExit(t, 1, kind.decidingFlag)
						// A refusal leaves nothing that would change the answer.
						c.requireRun(1, kind.decidingFlag, arguments...)
						if kind.decidingFlag == "--job" {
							arguments, expected["a/later"] = append(arguments, "--job="+rand.Text()), "input"
						} else {
							arguments = append(arguments, kind.decidingFlag)
						}
						second = c.startCommand(arguments...)
					}
					output := second.requireExit(t, 0, "")
					if actual := c.readIdentityValues(); !maps.Equal(actual, expected) {
						t.Fatalf("after request %d, got %q, expected %q:\n%s%s", number, actual, expected, output, second.stderr.String())
					}
				}
			})
		}
	}
}
