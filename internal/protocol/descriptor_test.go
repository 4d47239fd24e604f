package protocol

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// listMethods returns the methods that the package's files declare, by receiver type. It omits promoted methods.
func listMethods(t *testing.T) map[string][]string {
	paths, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	methods := map[string][]string{}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil {
				receiver := strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*")
				methods[receiver] = append(methods[receiver], function.Name.Name)
			}
		}
	}
	return methods
}

func TestEveryMessageIsDescribedRegisteredAndSampled(t *testing.T) {
	samples := map[string]Message{}
	for _, sample := range newSampleMessages() {
		samples[reflect.TypeOf(sample).Elem().Name()] = sample
		if actual := NewMessage(sample.GetKind()); reflect.TypeOf(actual) != reflect.TypeOf(sample) {
			t.Errorf("NewMessage(%d) returned %T, expected %T", sample.GetKind(), actual, sample)
		}
	}
	for name, methods := range listMethods(t) {
		if !slices.Contains(methods, "GetKind") {
			continue
		}
		if samples[name] == nil {
			t.Errorf("newSampleMessages has no %s", name)
		}
		for _, method := range []string{"GetRouting", "IsValid"} {
			if !slices.Contains(methods, method) {
				t.Errorf("%s inherits %s, expected its own declaration", name, method)
			}
		}
	}
}

func TestRetainedMessagesDoNotAliasTheirFrame(t *testing.T) {
	for _, expected := range newSampleMessages() {
		if kind := expected.GetKind(); kind == MessageRaft || kind == MessageCall {
			// The Raft host and the runtime copy what they keep of these.
			continue
		}
		data, actual := encodeMessage(expected), newEmptyMessage(expected)
		decodeMessage(actual, data)
		if borrower, isBorrower := actual.(Borrower); isBorrower {
			borrower.RetainFields(&wire.Retainer{})
		}
		clear(data)
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%T is %+v after its frame was overwritten, expected %+v", actual, actual, expected)
		}
	}
}

func TestCancellationSharesStreamOfItsRequest(t *testing.T) {
	for _, id := range []ident.TransactionID{{}, {Coordinator: 2, Term: 1, Sequence: 5}} {
		expected := (&Forward{ID: 9, Request: &Request{Handle: Handle{Transaction: id}}}).GetRouting().Stream
		actual := (&Forward{ID: 9, Transaction: id}).GetRouting().Stream
		if actual != expected {
			t.Errorf("transaction %s: the cancellation has stream %d, expected %d", id, actual, expected)
		}
	}
}
