package manage

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// createdToken is the only document that has a secret.
type createdToken struct {
	Secret string `json:"token"`
	adminapi.Token
}

// newSecret names the cluster that answers. The caller's token may name a predecessor.
func (s *session) newSecret(ctx context.Context) (secret, hash string, _ error) {
	node, err := callAdmin(ctx, s, (*adminapi.Client).GetNodeStatus)
	secret = auth.NewSecret(node.ClusterID)
	digest := auth.HashSecret(secret)
	return secret, hex.EncodeToString(digest[:]), err
}

type tokenCreateOptions struct {
	defaults                           adminapi.TokenSpecification
	expires, inputPath, outputPath     string
	isDryRun, isJSON, allowsDuplicates bool
}

func newTokenCreateCommand() *cobra.Command {
	var options tokenCreateOptions
	command := &cobra.Command{
		Use:   "create",
		Short: "Create a token, or many from a file",
		Long: `Create a token and print its secret, which is shown only once. It cannot have more rights than yours.

With --file, create one token for each line of a CSV file, and print each as a line of JSON. The header
names some of the columns holder, prefix, roles, expires, rate_limit and create_only, and may repeat prefix.
The flags fill in the rest.`,
		Example: `  shiftkv token create --role write --prefix example.org/ --holder example.org --expires 90d
  shiftkv token create --role write --file newsrooms.csv --output tokens.jsonl`,
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.defaults.Roles, "role", nil, "write, admin, metrics or backup; repeat it for several")
	prefixes := flags.StringArray("prefix", nil, "limit the token to the keys that start with this; repeat it for several; a final letter or digit gets a / after it")
	flags.BoolVar(&options.defaults.IsCreateOnly, "create-only", false, "let the token store keys that are absent, but never overwrite or delete one")
	flags.BoolVar(&options.defaults.IsPrefixLiteral, "literal-prefix", false, "take each prefix as it is: add no /, so that example.org also covers example.org.uk, and accept * and commas")
	flags.StringVar(&options.defaults.Holder, "holder", "", "who receives the token (default: the holder of your token)")
	flags.StringVar(&options.expires, "expires", "", "lifetime, such as 12h or 90d (default: unlimited)")
	flags.Uint32Var(&options.defaults.RateLimit, "rate-limit", 0, "writes per second that the whole cluster admits (default: unlimited)")
	flags.StringVar(&options.inputPath, "file", "", "CSV `FILE` with one token a line")
	flags.StringVar(&options.outputPath, "output", "", "new `FILE` for the secrets, with mode 0600 (default: standard output)")
	flags.BoolVar(&options.allowsDuplicates, "allow-duplicates", false, "with --file and no --output, accept rows that already have a token")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check and list the tokens, but create none")
	flags.BoolVar(&options.isJSON, "json", false, "print the token with its description, as JSON")
	return setRunner(command, func(ctx context.Context, s *session, _ []string) error {
		if err := setPrefixes(&options.defaults, *prefixes); err != nil {
			return err
		}
		if flags.Changed("expires") {
			var err error
			if options.defaults.LifetimeMilliseconds, err = parseLifetime(options.expires); err != nil {
				return err
			}
		}
		return s.runTokenCreate(ctx, options)
	})
}

// setPrefixes replaces the prefixes of specification, unless prefixes is empty.
func setPrefixes(specification *adminapi.TokenSpecification, prefixes []string) error {
	for _, prefix := range prefixes {
		if prefix == "" && len(prefixes) == 1 {
			return errors.New("the prefix is empty, so the token would cover every key: omit --prefix for such a token")
		}
		if err := admin.CheckPrefixSyntax(prefix, specification.IsPrefixLiteral); err != nil {
			return err
		}
	}
	if len(prefixes) == 1 {
		specification.Prefix, specification.Prefixes = prefixes[0], nil
	} else if len(prefixes) > 1 {
		specification.Prefix, specification.Prefixes = "", prefixes
	}
	return nil
}

func (options tokenCreateOptions) loadSpecifications() ([]adminapi.TokenSpecification, error) {
	if options.inputPath != "" {
		content, err := os.ReadFile(options.inputPath)
		if err != nil {
			return nil, err
		}
		return parseTokenFile(options.inputPath, content, options.defaults)
	}
	if len(options.defaults.Roles) == 0 {
		return nil, errors.New("--role is required: write, admin, metrics or backup")
	}
	_, err := admin.ParseTokenSpecification(options.defaults, 0)
	return []adminapi.TokenSpecification{options.defaults}, err
}

func (s *session) runTokenCreate(ctx context.Context, options tokenCreateOptions) (err error) {
	specifications, err := options.loadSpecifications()
	if err != nil {
		return err
	}
	checkpointPath := ""
	if options.inputPath != "" && options.outputPath != "" {
		checkpointPath = options.outputPath + tokenCheckpointSuffix
	}
	checkpoint, err := loadTokenCheckpoint(checkpointPath, specifications)
	if err != nil {
		return err
	}
	isResumed := checkpoint.Secrets != nil
	if isResumed {
		if err := s.recordResumer(&checkpoint, checkpointPath); err != nil {
			return err
		}
	}
	node, err := callAdmin(ctx, s, (*adminapi.Client).GetNodeStatus)
	if err != nil {
		return err
	}
	// Only the cluster that the secrets name knows which of them it has revoked.
	if isResumed && cmp.Or(publicapi.GetTokenClusterID(checkpoint.Secrets[0]), node.ClusterID) != node.ClusterID {
		return fmt.Errorf("the secrets in %s are not from cluster %s, and some may have been revoked: "+
			`see "shiftkv token list" for the rows that have a token, and create the others with another --output`, checkpointPath, node.ClusterID)
	}
	for index := range specifications {
		if !isResumed {
			checkpoint.Secrets = append(checkpoint.Secrets, auth.NewSecret(node.ClusterID))
		}
		specifications[index].SHA256 = fmt.Sprintf("%x", [sha256.Size]byte(auth.HashSecret(checkpoint.Secrets[index])))
	}
	// The node checks every token before the first is created, and before the output file is.
	if options.isDryRun || options.inputPath != "" || options.outputPath != "" {
		for batch := range slices.Chunk(specifications, adminapi.MaxTokensPerRequest) {
			if _, err := sendAction(ctx, s, adminapi.CreateTokens, adminapi.CreateTokensRequest{Tokens: batch, IsDryRun: true}); err != nil {
				return err
			}
		}
	}
	if options.inputPath != "" && options.outputPath == "" && !options.allowsDuplicates && !options.isDryRun {
		if err := s.checkNoDuplicates(ctx, specifications); err != nil {
			return err
		}
	}
	if options.isDryRun {
		return printSpecifications(s.output, specifications)
	}
	create := func() error {
		return s.createTokens(ctx, specifications, checkpoint.Secrets, options.isJSON || options.inputPath != "")
	}
	switch {
	case options.outputPath == "":
		return create()
	case checkpointPath == "":
		return s.redirectOutput(options.outputPath, create)
	case isResumed:
		return s.resumeTokenCreation(ctx, specifications, checkpoint, options.outputPath)
	}
	secret, err := s.settings.GetToken()
	if err != nil {
		return err
	}
	checkpoint.StartVersion, checkpoint.CreatorID = node.CatalogVersion, admin.GetTokenID(auth.HashSecret(secret))
	err = s.redirectOutput(options.outputPath, func() error {
		if err := checkpoint.save(checkpointPath); err != nil {
			return err
		}
		if err := create(); err != nil {
			return fmt.Errorf("%w. Repeat the command to continue", err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return config.RemoveFile(checkpointPath)
}

// redirectOutput runs write with a new private file as the output of the session.
func (s *session) redirectOutput(path string, write func() error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	s.output = file
	return errors.Join(write(), file.Sync(), file.Close(), config.SyncParentDirectory(path))
}

func (s *session) createTokens(ctx context.Context, specifications []adminapi.TokenSpecification, secrets []string, isJSON bool) error {
	createdCount := 0
	for batch := range slices.Chunk(specifications, adminapi.MaxTokensPerRequest) {
		created, err := sendAction(ctx, s, adminapi.CreateTokens, adminapi.CreateTokensRequest{Tokens: batch})
		if err == nil && len(created.Tokens) != len(batch) {
			err = fmt.Errorf("the node returned %d tokens, expected %d", len(created.Tokens), len(batch))
		}
		if err != nil && createdCount > 0 {
			return fmt.Errorf("only the first %d of %d tokens were created and printed: %w", createdCount, len(specifications), err)
		} else if err != nil {
			return err
		}
		for _, token := range created.Tokens {
			line := []byte(secrets[createdCount])
			if isJSON {
				if line, err = json.Marshal(createdToken{secrets[createdCount], token}); err != nil {
					return err
				}
			}
			if _, err := s.output.Write(append(line, '\n')); err != nil {
				return fmt.Errorf("print token %d of %d: %w", createdCount+1, len(specifications), err)
			}
			createdCount++
		}
		if len(specifications) > 1 {
			s.reportf("Created %d of %d tokens.", createdCount, len(specifications))
		}
	}
	return nil
}

func printSpecifications(output io.Writer, specifications []adminapi.TokenSpecification) error {
	table := newTable(output)
	fmt.Fprintln(table, "HOLDER\tROLES\tPREFIX\tLIFETIME\tRATE LIMIT")
	for _, token := range specifications {
		lifetime := time.Duration(token.LifetimeMilliseconds) * time.Millisecond
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", formatText(token.Holder), formatRoles(token.Roles, token.IsCreateOnly), formatPrefixes(admin.GetEffectivePrefixes(token)),
			formatLimit(lifetime), formatLimit(token.RateLimit))
	}
	return table.Flush()
}

func formatRoles(roles []string, isCreateOnly bool) string {
	if isCreateOnly {
		return formatText(strings.Join(roles, ",")) + "(create-only)"
	}
	return formatText(strings.Join(roles, ","))
}

// formatPrefixes quotes several prefixes, because a prefix may contain any separator.
func formatPrefixes(prefixes []string) string {
	if len(prefixes) > 1 {
		return fmt.Sprintf("%q", prefixes)
	}
	return formatText(strings.Join(prefixes, ""))
}

func formatLimit[Limit time.Duration | uint32](limit Limit) string {
	if limit == 0 {
		return "-"
	}
	return fmt.Sprint(limit)
}
