package tstore

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// getTypeName returns the name of a declared type, or of the one to which a pointer refers. Otherwise it is empty.
func getTypeName(valueType types.Type) string {
	if pointer, isPointer := valueType.(*types.Pointer); isPointer {
		valueType = pointer.Elem()
	}
	if named, isNamed := valueType.(*types.Named); isNamed && named.Obj().Pkg() != nil {
		return named.Obj().Name()
	}
	return ""
}

// addFields gives owner the fields of a struct type, and those of the structs that it embeds by value.
func addFields(owners map[types.Object]string, owner string, structType types.Type) {
	for field := range structType.Underlying().(*types.Struct).Fields() {
		owners[field] = owner
		if _, isStruct := field.Type().Underlying().(*types.Struct); isStruct && field.Embedded() {
			addFields(owners, owner, field.Type())
		}
	}
}

// findForeignWrites returns the statements that assign to a field of a part of group outside that part's methods.
func findForeignWrites(t *testing.T, sources map[string]any) (violations []string) {
	fileSet, info := token.NewFileSet(), &types.Info{Uses: map[*ast.Ident]types.Object{}, Defs: map[*ast.Ident]types.Object{}}
	var files []*ast.File
	for path, source := range sources {
		file, err := parser.ParseFile(fileSet, path, source, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	// The imports stay unresolved, because only the types of this package matter.
	checked, _ := (&types.Config{Error: func(error) {}}).Check("tstore", fileSet, files, info)
	owners := map[types.Object]string{}
	for part := range checked.Scope().Lookup("group").Type().Underlying().(*types.Struct).Fields() {
		if name := getTypeName(part.Type()); name != "" && name != "Store" {
			addFields(owners, name, checked.Scope().Lookup(name).Type())
		}
	}
	// findOwner returns the part whose field is the last one in target.
	var findOwner func(target ast.Expr) string
	findOwner = func(target ast.Expr) string {
		switch target := target.(type) {
		case *ast.IndexExpr:
			return findOwner(target.X)
		case *ast.SelectorExpr:
			return cmp.Or(owners[info.Uses[target.Sel]], findOwner(target.X))
		}
		return ""
	}
	for _, file := range files {
		for _, declaration := range file.Decls {
			function, isFunction := declaration.(*ast.FuncDecl)
			if !isFunction {
				continue
			}
			receiver := ""
			if variable := info.Defs[function.Name].(*types.Func).Signature().Recv(); variable != nil {
				receiver = getTypeName(variable.Type())
			}
			ast.Inspect(function, func(node ast.Node) bool {
				for _, target := range listAssignedExpressions(node) {
					// All parts share the counters.
					if owner := findOwner(target); owner != "" && owner != receiver && !strings.Contains(types.ExprString(target), ".Counters.") {
						violations = append(violations, fmt.Sprintf("%v: %s belongs to %s", fileSet.Position(target.Pos()), types.ExprString(target), owner))
					}
				}
				return true
			})
		}
	}
	return violations
}

func listAssignedExpressions(node ast.Node) []ast.Expr {
	switch statement := node.(type) {
	case *ast.AssignStmt:
		return statement.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{statement.X}
	}
	return nil
}

func TestOnlyAPartOfAGroupWritesItsFields(t *testing.T) {
	paths, _ := filepath.Glob("*.go")
	sources := map[string]any{}
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		sources[path] = nil
	}
	for _, violation := range findForeignWrites(t, sources) {
		t.Error(violation)
	}
	sources["planted.go"] = `package tstore
		func (g *group) writeFloor() { g.recovery.floor.Index = 0 }
		func (e *election) writeTerm() { e.raft.term++ }
		func (r *rotation) writeProgress() { r.leader.members[0].heardAt = 0 }
		func (r *rotation) writeMembership() { r.isRetired = true }`
	if violations := findForeignWrites(t, sources); len(violations) != 4 {
		t.Errorf("found %q, expected the 4 planted writes", violations)
	}
}
