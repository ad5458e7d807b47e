package data

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// addPrefixFlags is for every command that changes the keys with a prefix. It must call checkPrefixFlag.
func addPrefixFlags(command *cobra.Command, prefix *string, usage string) {
	command.Flags().Func("prefix", usage, func(text string) error {
		if command.Flags().Changed("prefix") {
			return errors.New("the flag is repeated: run the command once for each prefix")
		}
		*prefix = text
		return nil
	})
	command.Flags().Bool("literal-prefix", false, "accept a --prefix that ends in a letter or digit, so that example.org also selects example.org.uk, or that has * or commas")
}

// checkPrefixFlag keeps an unset shell variable from selecting all keys, and refuses a prefix that would select other keys
// than it does in "token create". Appending the "/" instead would silently select nothing if the prefix is a whole key.
func checkPrefixFlag(command *cobra.Command, prefix string) error {
	if prefix == "" {
		if command.Flags().Changed("prefix") {
			return errors.New("--prefix is empty; omit it to select all keys")
		}
		return nil
	}
	isLiteral, err := command.Flags().GetBool("literal-prefix")
	if effective := admin.GetEffectivePrefixes(adminapi.TokenSpecification{Prefix: prefix, IsPrefixLiteral: isLiteral})[0]; effective != prefix {
		return fmt.Errorf("--prefix %q would also select keys such as %q: write %q, or add --literal-prefix", prefix, prefix+".uk/", effective)
	}
	return cmp.Or(err, admin.CheckPrefixSyntax(prefix, isLiteral))
}

// timeFlag is the text of --time or --since. An age counts from the start of the job, so that a repetition selects the same time.
type timeFlag string

// parseTimeFlag refuses the zero time, which a program prints for a time that was never set.
func parseTimeFlag(name, text string) (timeFlag, error) {
	instant, err := archive.ParseTime(text, time.Now())
	if err == nil && instant.IsZero() {
		err = fmt.Errorf("%q is the value of an unset time", text)
	}
	if err != nil {
		return "", fmt.Errorf("--%s: %w", name, err)
	}
	return timeFlag(text), nil
}

// resolveTime returns the zero time for an absent flag.
func (flag timeFlag) resolveTime(jobStartedAt time.Time) time.Time {
	instant, _ := archive.ParseTime(string(flag), jobStartedAt) // parseTimeFlag has accepted any text but the empty one.
	return instant
}

// getIdentity is equal for every spelling of one time, and of one age.
func (flag timeFlag) getIdentity() string { return flag.resolveTime(time.Unix(0, 0)).UTC().String() }

func (flag timeFlag) isAge() bool {
	return !flag.resolveTime(time.Unix(0, 0)).Equal(flag.resolveTime(time.Unix(1, 0)))
}
