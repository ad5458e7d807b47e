package core

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	modulePrefix = "github.com/jorvik-press/shiftkv/"
	moduleRoot   = "../../.."
)

// layers lists the lower packages from the bottom up. Each may import only from earlier layers. A package
// that is not listed belongs to the surface, above all of them.
var layers = [][]string{
	{"wire"},
	{"placement", "page"},
	{"catalogtable", "legacy"},
	{"api", "env", "hedging", "index", "contract/entrycodec", "config", "lab/history"},
	{"clustertime"},
	{"rpc", "eventloop", "transport", "contract/publicapi", "sim/simenv", "httpapi/admission", "httpapi/traffic"},
	{"directory", "storage", "auth", "httpapi/listener"},
	{"groupclient", "ratelimit"},
	{"statetransfer"},
	{"pstore", "tstore", "lease"},
	{"readserver", "httpapi/nodeaccess"},
	{"coordinator", "maintenance", "watch", "refill", "feed"},
	{"restore", "nodesteps"},
	{"core"},
}

// protocolPackages must be deterministic, so that one seed replays a cluster.
var protocolPackages = []string{"wire", "env", "hedging", "index", "page", "catalogtable", "legacy", "placement", "clustertime", "rpc", "directory", "groupclient", "statetransfer", "pstore", "tstore", "lease", "readserver", "coordinator", "maintenance", "refill", "feed", "watch", "restore", "nodesteps", "ratelimit", "core"}

// allowedImporters restricts who may import a package or its subpackages.
var allowedImporters = map[string][]string{
	"rpc": protocolPackages, "directory": protocolPackages, "pstore": protocolPackages, "tstore": protocolPackages,
	"groupclient": protocolPackages, "readserver": protocolPackages, "coordinator": protocolPackages, "maintenance": protocolPackages,
	"legacy":        {"index"},
	"statetransfer": {"tstore", "restore"}, "restore": {"core"}, "refill": {"core"}, "watch": {"core"}, "feed": {"core"},
	"core":    {"node", "sim", "lab/pregenerate"},
	"node":    {"cli", "lab", "cmd", "integration"},
	"cli":     {"cli", "lab", "cmd", "integration"},
	"sim":     {"sim"},
	"lab":     {"lab", "sim", "cmd/shiftkv-lab"},
	"httpapi": {"httpapi", "node"},
}

// httpHandlers must not import each other.
var httpHandlers = []string{"httpapi/publichandler", "httpapi/adminhandler"}

// deterministicImports is what a protocol package may import from outside the module.
var deterministicImports = []string{
	"bytes", "cmp", "container", "crypto/sha256", "encoding/binary", "encoding/hex", "errors", "fmt", "hash/crc32", "iter", "log/slog", "maps",
	"math", "reflect", "slices", "sort", "strconv", "strings", "time",
	"github.com/cespare/xxhash/v2", "github.com/hashicorp/golang-lru/v2/simplelru", "github.com/tidwall/btree",
	"github.com/tinylib/msgp/msgp", "go.etcd.io/raft/v3",
}

// deterministicNames restricts the imports that also offer a global clock, randomness or output.
var deterministicNames = map[string][]string{
	"time": {"Duration", "Time", "UnixMilli", "Nanosecond", "Microsecond", "Millisecond", "Second", "Minute", "Hour"},
	"rand": {"Rand", "New", "ChaCha8", "NewChaCha8", "PCG", "NewPCG"},
	"fmt":  {"Errorf", "Sprint", "Sprintf"},
	"slog": {"Logger"},
}

func isWithin(name string, parents ...string) bool {
	return slices.ContainsFunc(parents, func(parent string) bool { return strings.HasPrefix(name+"/", parent+"/") })
}

// getShortName returns the name by which the tables above list the package in directory.
func getShortName(directory string) string {
	for _, prefix := range []string{"internal/", "protocol/", "server/"} {
		directory = strings.TrimPrefix(directory, prefix)
	}
	return directory
}

func getLayer(name string) int {
	if layer := slices.IndexFunc(layers, func(names []string) bool { return slices.Contains(names, name) }); layer >= 0 {
		return layer
	}
	return len(layers)
}

func isImportAllowed(importer, importPath string) bool {
	imported, isInModule := strings.CutPrefix(importPath, modulePrefix)
	if !isInModule {
		return !slices.Contains(protocolPackages, importer) || isWithin(importPath, deterministicImports...) && importPath != "math/rand"
	}
	imported = getShortName(imported)
	for restricted, importers := range allowedImporters {
		if isWithin(imported, restricted) && !isWithin(importer, importers...) {
			return false
		}
	}
	if slices.Contains(httpHandlers, importer) && slices.Contains(httpHandlers, imported) {
		return false
	}
	if slices.Contains(protocolPackages, importer) && imported != "api" && !slices.Contains(protocolPackages, imported) {
		return false
	}
	return getLayer(importer) == len(layers) || getLayer(imported) < getLayer(importer)
}

// findViolations returns what file, of the package with the given name, must not contain.
func findViolations(packageName string, file *ast.File) (violations []string) {
	isProtocol := slices.Contains(protocolPackages, packageName)
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.ImportSpec:
			importPath, _ := strconv.Unquote(node.Path.Value)
			isRenamed := node.Name != nil && deterministicNames[path.Base(strings.TrimSuffix(importPath, "/v2"))] != nil
			if !isImportAllowed(packageName, importPath) || isProtocol && isRenamed {
				violations = append(violations, "import "+importPath)
			}
		case *ast.GoStmt, *ast.ChanType:
			if isProtocol {
				violations = append(violations, "a goroutine or a channel")
			}
		case *ast.SelectorExpr:
			if qualifier, isName := node.X.(*ast.Ident); isName && isProtocol {
				if names := deterministicNames[qualifier.Name]; names != nil && !slices.Contains(names, node.Sel.Name) {
					violations = append(violations, qualifier.Name+"."+node.Sel.Name)
				}
			}
		}
		return true
	})
	return violations
}

func TestImportsPointDownAndProtocolIsDeterministic(t *testing.T) {
	isVisited := map[string]bool{}
	checkFile := func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, ".go") || strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join(moduleRoot, filePath), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		packageName := getShortName(path.Dir(filePath))
		isVisited[packageName] = true
		for _, violation := range findViolations(packageName, file) {
			t.Errorf("%s must not use %s", filePath, violation)
		}
		return nil
	}
	for _, directory := range []string{"client", "cmd", "internal"} {
		if err := fs.WalkDir(os.DirFS(moduleRoot), directory, checkFile); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range slices.Concat(layers...) {
		if !isVisited[name] {
			t.Errorf("layers lists the package %s, which does not exist", name)
		}
	}
}

func TestFindViolationsReportsEachRule(t *testing.T) {
	for source, packageName := range map[string]string{
		`import "` + modulePrefix + `internal/protocol/tstore"`:             "index",
		`import "` + modulePrefix + `internal/protocol/pstore"`:             "tstore",
		`import "` + modulePrefix + `internal/server/transport"`:            "tstore",
		`import "` + modulePrefix + `internal/server/httpapi"`:              "storage",
		`import "` + modulePrefix + `internal/protocol/core"`:               "httpapi",
		`import "` + modulePrefix + `internal/lab/report"`:                  "cmd/shiftkv",
		`import "` + modulePrefix + `internal/server/httpapi/nodeaccess"`:   "httpapi/listener",
		`import "` + modulePrefix + `internal/server/httpapi/adminhandler"`: "httpapi/publichandler",

		`import "sync"`:         "pstore",
		`import "os"`:           "pstore",
		`import "crypto/rand"`:  "pstore",
		`import clock "time"`:   "pstore",
		`var now = time.Now()`:  "rpc",
		`var id = rand.IntN(2)`: "placement",
		`func f() { go f() }`:   "core",
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p\n"+source, parser.SkipObjectResolution)
		if err != nil || len(findViolations(packageName, file)) != 1 {
			t.Errorf("%s in package %s is not reported as one violation (parse error: %v)", source, packageName, err)
		}
	}
}
