package engine

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"testing"
)

func TestExecutorHandlesEveryMessage(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "dispatch.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	isHandled := map[string]bool{}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			return node.Name.Name == "handleMessage"
		case *ast.CaseClause:
			for _, expression := range node.List {
				isHandled[types.ExprString(expression)] = true
			}
		}
		return true
	})
	for _, message := range newMessages() {
		if message != nil && !isHandled[fmt.Sprintf("%T", message)] {
			t.Errorf("handleMessage has no case for %T", message)
		}
	}
}
