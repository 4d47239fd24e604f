package mutation

import (
	"cmp"
	"fmt"
	"go/ast"
	"path"
	"regexp"
	"slices"
	"strings"
)

// SelectorVariable is the environment variable that names the active mutant of a binary built with an overlay.
const SelectorVariable = "ACTIVE_MUTANT"

// compileErrorPattern matches a position under the line directive of formatCopy.
var compileErrorPattern = regexp.MustCompile(`(?m)([a-z0-9-]+)\.mutant:[0-9:]+ (.*)$`)

// variant is the copy of a function that runs in place of the original while mutantName is active.
type variant struct {
	*mutatedBody
	mutantName string
}

// BuildOverlay returns the contents, by path, of the files that compile all mutants into one program. Each
// mutated function starts with a branch to its copy for each mutant. Original code keeps its line numbers.
func (s *SourceIndex) BuildOverlay(mutants []Mutant) (map[string]string, error) {
	variantsByFile := map[*sourceFile][]variant{}
	for _, m := range mutants {
		bodies, err := s.mutateBodies(m)
		if err != nil {
			return nil, fmt.Errorf("mutant %s: %w", m.Name, err)
		}
		for _, body := range bodies {
			variantsByFile[body.original.file] = append(variantsByFile[body.original.file], variant{body, m.Name})
		}
	}
	overlay := map[string]string{}
	for file, variants := range variantsByFile {
		// Insertion in descending order keeps the remaining offsets valid.
		slices.SortStableFunc(variants, func(a, b variant) int { return cmp.Compare(b.original.Pos(), a.original.Pos()) })
		content := file.content
		for _, v := range variants {
			offset := v.original.Body.Lbrace
			content = content[:offset] + v.formatBranch() + content[offset:] + v.formatCopy()
		}
		overlay[file.path] = content
		overlay[path.Join(path.Dir(file.path), "active_mutant.go")] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar activeMutant = os.Getenv(%q)\n", file.packageName, SelectorVariable)
	}
	return overlay, nil
}

// FindCompileErrors returns, by mutant name, an error of each mutated function in the compiler's output.
func FindCompileErrors(output string) map[string]string {
	messages := map[string]string{}
	for _, match := range compileErrorPattern.FindAllStringSubmatch(output, -1) {
		messages[match[1]] = match[2]
	}
	return messages
}

func (v variant) getFunctionName() string {
	return "mutant_" + strings.ReplaceAll(v.mutantName, "-", "_") + "_" + v.original.Name.Name
}

func (v variant) formatCopy() string {
	f := v.original
	return fmt.Sprintf("\n//line %s.mutant:1\n%s%s%s{%s}\n%s", v.mutantName, f.file.getText(f.Pos(), f.Name.Pos()),
		v.getFunctionName(), f.file.getText(f.Name.End(), f.Body.Lbrace), v.text, v.declarations)
}

func (v variant) formatBranch() string {
	f, call := v.original, v.getFunctionName()
	if f.Recv != nil {
		call = f.formatArguments(f.Recv) + "." + call
	}
	if f.Type.TypeParams != nil {
		call += "[" + f.formatArguments(f.Type.TypeParams) + "]"
	}
	call += "(" + f.formatArguments(f.Type.Params) + ")"
	statement := "return " + call
	if f.Type.Results == nil {
		statement = call + "; return"
	}
	return fmt.Sprintf(" if activeMutant == %q { %s };", v.mutantName, statement)
}

// formatArguments returns the arguments that forward parameters. A parameter without a name gets its zero value.
func (f function) formatArguments(parameters *ast.FieldList) string {
	var arguments []string
	for _, field := range parameters.List {
		_, isVariadic := field.Type.(*ast.Ellipsis)
		for index := range max(len(field.Names), 1) {
			isNamed := len(field.Names) > 0 && field.Names[index].Name != "_"
			switch {
			case isNamed && isVariadic:
				arguments = append(arguments, field.Names[index].Name+"...")
			case isNamed:
				arguments = append(arguments, field.Names[index].Name)
			case !isVariadic:
				arguments = append(arguments, "(*new("+f.getText(field.Type)+"))")
			}
		}
	}
	return strings.Join(arguments, ", ")
}
