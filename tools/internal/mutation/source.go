package mutation

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io"
	"io/fs"
	"path"
	"regexp"
	"strings"
)

// sourceFile is a Go file, with its path relative to the module.
type sourceFile struct{ path, packageName, content string }

// getText returns the text between two positions. Each file has its own token.FileSet, whose first position is 1.
func (f *sourceFile) getText(start, end token.Pos) string { return f.content[start-1 : end-1] }

type function struct {
	*ast.FuncDecl
	file *sourceFile
}

func (f function) getText(node ast.Node) string { return f.file.getText(node.Pos(), node.End()) }

// getQualifiedName returns NAME for a function, and TYPE.NAME for a method.
func (f function) getQualifiedName() string {
	if f.Recv == nil {
		return f.Name.Name
	}
	typeName, _, _ := strings.Cut(strings.TrimPrefix(f.getText(f.Recv.List[0].Type), "*"), "[")
	return typeName + "." + f.Name.Name
}

// SourceIndex finds the functions of a module. It parses each package once.
type SourceIndex struct {
	module               fs.FS
	functionsByDirectory map[string]map[string]function
}

// NewSourceIndex returns an index of the files of module that build on this platform without tags.
func NewSourceIndex(module fs.FS) *SourceIndex {
	return &SourceIndex{module: module, functionsByDirectory: map[string]map[string]function{}}
}

// CheckMutant returns an error if m is stale: its test, a function or an anchor is missing, an anchor is
// ambiguous, or the mutated source does not parse. It does not check types.
func (s *SourceIndex) CheckMutant(m Mutant) error {
	if _, err := s.findFunction(m.GetTestDirectory(), m.TestName); err != nil {
		return err
	}
	_, err := s.mutateBodies(m)
	return err
}

func (s *SourceIndex) findFunction(directory, name string) (function, error) {
	if s.functionsByDirectory[directory] == nil {
		functions, err := s.parsePackage(directory)
		if err != nil {
			return function{}, err
		}
		s.functionsByDirectory[directory] = functions
	}
	found, isFound := s.functionsByDirectory[directory][name]
	if !isFound {
		return function{}, fmt.Errorf("package %s has no function %s", directory, name)
	}
	return found, nil
}

func (s *SourceIndex) parsePackage(directory string) (map[string]function, error) {
	paths, err := fs.Glob(s.module, path.Join(directory, "*.go"))
	if err != nil {
		return nil, err
	}
	buildContext := build.Default
	buildContext.OpenFile = func(filePath string) (io.ReadCloser, error) { return s.module.Open(filePath) }
	functions := map[string]function{}
	for _, filePath := range paths {
		isBuilt, err := buildContext.MatchFile(directory, path.Base(filePath))
		if err != nil {
			return nil, err
		}
		if !isBuilt {
			continue
		}
		content, err := fs.ReadFile(s.module, filePath)
		if err != nil {
			return nil, err
		}
		syntax, err := parser.ParseFile(token.NewFileSet(), filePath, content, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		file := &sourceFile{path: filePath, packageName: syntax.Name.Name, content: string(content)}
		for _, declaration := range syntax.Decls {
			if declaration, isFunction := declaration.(*ast.FuncDecl); isFunction && declaration.Body != nil {
				f := function{declaration, file}
				functions[f.getQualifiedName()] = f
			}
		}
	}
	return functions, nil
}

// mutatedBody is the text between the braces of original after the edits of one mutant.
type mutatedBody struct {
	original           function
	text, declarations string
}

func (s *SourceIndex) mutateBodies(m Mutant) (bodies []*mutatedBody, err error) {
	bodiesByFunction := map[function]*mutatedBody{}
	for _, edit := range m.Edits {
		f, err := s.findFunction(edit.Directory, edit.Function)
		if err != nil {
			return nil, err
		}
		body := bodiesByFunction[f]
		if body == nil {
			body = &mutatedBody{original: f, text: f.file.getText(f.Body.Lbrace+1, f.Body.Rbrace)}
			bodiesByFunction[f] = body
			bodies = append(bodies, body)
		}
		body.declarations += edit.Declaration
		body.text, err = applyEdit(body.text, edit)
		if err != nil {
			return nil, err
		}
	}
	for _, body := range bodies {
		if _, err := parser.ParseExpr("func() {" + body.text + "}"); err != nil {
			return nil, fmt.Errorf("parse the mutated %s: %w", body.original.getQualifiedName(), err)
		}
	}
	return bodies, nil
}

func applyEdit(body string, edit Edit) (string, error) {
	if edit.Anchor == "" {
		return edit.Replacement + body, nil
	}
	var characters []string
	for _, character := range strings.Join(strings.Fields(edit.Anchor), "") {
		characters = append(characters, regexp.QuoteMeta(string(character)))
	}
	matches := regexp.MustCompile(strings.Join(characters, `\s*`)).FindAllStringIndex(body, -1)
	if len(matches) != 1 {
		return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", edit.Function, len(matches), edit.Anchor)
	}
	start, end := matches[0][0], matches[0][1]
	return body[:start] + strings.ReplaceAll(edit.Replacement, matchPlaceholder, body[start:end]) + body[end:], nil
}
