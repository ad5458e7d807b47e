package manage

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"github.com/jorvik-press/shiftkv/internal/cli/textfile"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

var tokenColumns = []string{"holder", "prefix", "roles", "expires", "rate_limit", "create_only"}

var booleanFields = map[string]bool{"true": true, "yes": true, "1": true, "false": false, "no": false, "0": false}

// parseLifetime accepts a Go duration, or a number of days such as 90d.
func parseLifetime(text string) (milliseconds int64, _ error) {
	lifetime, err := time.ParseDuration(text)
	if number, isDays := strings.CutSuffix(text, "d"); isDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		lifetime = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || lifetime < time.Millisecond {
		return 0, fmt.Errorf("invalid expiry %q: expected a positive duration, such as 12h or 90d", text)
	}
	return lifetime.Milliseconds(), nil
}

// parseTokenFile decodes CSV with a header. An empty or absent field takes its value from defaults.
func parseTokenFile(name string, content []byte, defaults adminapi.TokenSpecification) ([]adminapi.TokenSpecification, error) {
	content, _, err := transform.Bytes(textfile.NewDecoder(), content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	// Excel's "CSV (Macintosh)" ends lines with a carriage return alone.
	if !bytes.Contains(content, []byte("\n")) {
		content = bytes.ReplaceAll(content, []byte("\r"), []byte("\n"))
	}
	reader := csv.NewReader(bytes.NewReader(content))
	reader.FieldsPerRecord = -1
	// No column name has a delimiter in it, so the first one in the file is that of the header.
	if index := bytes.IndexAny(content, ",;\t|"); index >= 0 {
		reader.Comma = rune(content[index])
	}
	reader.TrimLeadingSpace = reader.Comma != '\t'
	var columns []string
	var tokens []adminapi.TokenSpecification
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) && len(tokens) == 0 {
			return nil, fmt.Errorf("%s has no tokens: expected a header such as holder,prefix and one line for each token", name)
		} else if errors.Is(err, io.EOF) {
			return tokens, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
		switch {
		case strings.Join(fields, "") == "":
		case columns == nil:
			columns, err = parseTokenHeader(fields)
		default:
			var token adminapi.TokenSpecification
			token, err = parseTokenRow(columns, fields, defaults)
			tokens = append(tokens, token)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("%s:%d: %w", name, line, err)
		}
	}
}

func parseTokenHeader(fields []string) (columns []string, _ error) {
	for _, field := range fields {
		column := strings.NewReplacer(" ", "_", "-", "_").Replace(strings.ToLower(field))
		if column == "role" {
			column = "roles"
		}
		if column != "" && (!slices.Contains(tokenColumns, column) || column != "prefix" && slices.Contains(columns, column)) {
			return nil, fmt.Errorf("unknown or repeated column %.50q: the first line must be a header with some of %s", field, strings.Join(tokenColumns, ", "))
		}
		columns = append(columns, column)
	}
	return columns, nil
}

func parseTokenRow(columns, fields []string, token adminapi.TokenSpecification) (_ adminapi.TokenSpecification, err error) {
	if slices.EqualFunc(columns, fields, strings.EqualFold) {
		return token, errors.New("the header is repeated")
	}
	var prefixes []string
	for index, field := range fields {
		switch {
		case field == "":
		case !utf8.ValidString(field) || strings.ContainsFunc(field, unicode.IsControl):
			err = fmt.Errorf("%.50q has a control character or is not UTF-8: save the file as UTF-8", field)
		case index >= len(columns) || columns[index] == "":
			err = fmt.Errorf("field %d, %.50q, has no column in the header: quote a field that contains the delimiter", index+1, field)
		case columns[index] == "holder":
			token.Holder = field
		case columns[index] == "prefix":
			prefixes = append(prefixes, field)
		case columns[index] == "create_only":
			var isValid bool
			if token.IsCreateOnly, isValid = booleanFields[strings.ToLower(field)]; !isValid {
				err = fmt.Errorf("invalid create_only %.50q: expected true or false", field)
			}
		case columns[index] == "roles":
			token.Roles = strings.FieldsFunc(strings.ToLower(field), func(character rune) bool { return character == ',' || unicode.IsSpace(character) })
		case columns[index] == "expires":
			token.LifetimeMilliseconds, err = parseLifetime(field)
		default:
			limit, parseErr := strconv.ParseUint(field, 10, 32)
			if token.RateLimit = uint32(limit); parseErr != nil {
				err = fmt.Errorf("invalid rate_limit %.50q: expected an integer from 0 to %d, without separators", field, uint32(math.MaxUint32))
			}
		}
		if err != nil {
			return token, err
		}
	}
	switch err := setPrefixes(&token, prefixes); {
	case err != nil:
		return token, err
	case token.Holder == "":
		return token, errors.New("the holder is empty")
	case len(token.Roles) == 0:
		return token, errors.New("the token has no role: add a roles column, or set --role")
	case token.Prefix == "" && len(token.Prefixes) == 0 && slices.Contains(token.Roles, "write"):
		return token, errors.New("the prefix is empty, so the token could write every key: create such a token without --file")
	}
	_, err = admin.ParseTokenSpecification(token, 0)
	return token, err
}
