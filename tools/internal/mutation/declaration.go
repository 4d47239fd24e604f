// Package mutation reads the mutants that *.mutants files declare, and applies them to Go source.
// docs/internals/testing.md describes the file format.
package mutation

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"
)

// matchPlaceholder stands for the matched source text in Edit.Replacement.
const matchPlaceholder = "$0"

var namePattern = regexp.MustCompile(`^[a-z0-9]+(-[a-z0-9]+)*$`)

// Edit replaces the only occurrence of Anchor in the body of a function. The match ignores white space.
type Edit struct {
	// Directory is that of the package, relative to the module. Function is NAME or TYPE.METHOD.
	Directory, Function string
	// An empty Anchor matches the start of the body.
	Anchor, Replacement string
	// Declaration is a line of top-level code that the edit adds to the file of Function.
	Declaration string
}

// Mutant removes the defense against one hazard. It has several edits where defenses overlap.
type Mutant struct {
	Name, Topic, Hazard, Defense string
	// Path and Line locate the declaration. The function TestName is in the same directory.
	Path     string
	Line     int
	TestName string
	Edits    []Edit
}

// GetTestDirectory returns the directory of the mutant's test, relative to the module.
func (m Mutant) GetTestDirectory() string { return path.Dir(m.Path) }

// LoadMutants returns every mutant of module, in the order of paths and lines.
func LoadMutants(module fs.FS) (mutants []Mutant, err error) {
	err = fs.WalkDir(module, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || filePath == ".":
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case path.Ext(filePath) != ".mutants":
			return nil
		}
		content, err := fs.ReadFile(module, filePath)
		if err != nil {
			return err
		}
		declared, err := parseDeclarations(filePath, string(content))
		mutants = append(mutants, declared...)
		return err
	})
	return mutants, errors.Join(err, checkDeclarations(mutants))
}

func checkDeclarations(mutants []Mutant) error {
	pathsByName := map[string]string{}
	for _, m := range mutants {
		if m.Hazard == "" || len(m.Edits) == 0 {
			return fmt.Errorf("%s:%d: mutant %s needs a hazard line and an edit", m.Path, m.Line, m.Name)
		}
		if otherPath, isDuplicate := pathsByName[m.Name]; isDuplicate {
			return fmt.Errorf("%s:%d: mutant %s is also declared in %s", m.Path, m.Line, m.Name, otherPath)
		}
		pathsByName[m.Name] = m.Path
	}
	return nil
}

// declarationParser holds the state between the lines of one file.
type declarationParser struct {
	path, topic, previousKeyword string
	line                         int
	// target has the location of the current mutant's latest "in" line.
	target  Edit
	mutants []Mutant
}

func parseDeclarations(filePath, content string) ([]Mutant, error) {
	p := declarationParser{path: filePath}
	for line := range strings.Lines(content) {
		p.line++
		keyword, argument, _ := strings.Cut(strings.TrimSpace(line), " ")
		if keyword == "" || strings.HasPrefix(keyword, "#") {
			continue
		}
		if err := p.parseLine(keyword, strings.TrimSpace(argument)); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", filePath, p.line, err)
		}
		p.previousKeyword = keyword
	}
	if p.previousKeyword == "replace" {
		return nil, fmt.Errorf(`%s:%d: "replace" has no "with" line`, filePath, p.line)
	}
	return p.mutants, nil
}

func (p *declarationParser) parseLine(keyword, argument string) error {
	switch {
	case argument == "":
		return fmt.Errorf("%q has no argument", keyword)
	case p.previousKeyword == "replace" && keyword != "with":
		return errors.New(`"replace" has no "with" line`)
	case keyword == "topic":
		p.topic = argument
	case keyword == "mutant":
		if !namePattern.MatchString(argument) {
			return fmt.Errorf("name %q does not match %s", argument, namePattern)
		}
		m := Mutant{Name: argument, Topic: p.topic, Path: p.path, Line: p.line, TestName: deriveTestName(argument)}
		p.mutants = append(p.mutants, m)
		p.target = Edit{}
	case len(p.mutants) == 0:
		return fmt.Errorf(`%q precedes the first "mutant" line`, keyword)
	default:
		return p.parseAttribute(&p.mutants[len(p.mutants)-1], keyword, argument)
	}
	return nil
}

func (p *declarationParser) parseAttribute(m *Mutant, keyword, argument string) error {
	switch keyword {
	case "hazard":
		m.Hazard = strings.TrimSpace(m.Hazard + " " + argument)
	case "defense":
		m.Defense = strings.TrimSpace(m.Defense + " " + argument)
	case "test":
		m.TestName = argument
	case "in":
		fields := strings.Fields(argument)
		if len(fields) != 2 {
			return fmt.Errorf(`"in" has the argument %q, expected a directory and a function`, argument)
		}
		p.target = Edit{Directory: path.Clean(fields[0]), Function: fields[1]}
	case "replace", "delete":
		return p.addEdit(m, Edit{Anchor: argument})
	case "disable":
		// The variables of the condition stay in use.
		return p.addEdit(m, Edit{Anchor: argument, Replacement: "(false && (" + matchPlaceholder + "))"})
	case "prepend":
		return p.addEdit(m, Edit{Replacement: argument + "\n"})
	case "declare":
		return p.addEdit(m, Edit{Declaration: argument + "\n"})
	case "with":
		if p.previousKeyword == "with" {
			argument = "\n" + argument
		} else if p.previousKeyword != "replace" {
			return errors.New(`"with" follows no "replace" line`)
		}
		m.Edits[len(m.Edits)-1].Replacement += argument
	default:
		return fmt.Errorf("unknown keyword %q", keyword)
	}
	return nil
}

func (p *declarationParser) addEdit(m *Mutant, edit Edit) error {
	if p.target.Function == "" {
		return fmt.Errorf(`an edit of mutant %s precedes its first "in" line`, m.Name)
	}
	edit.Directory, edit.Function = p.target.Directory, p.target.Function
	m.Edits = append(m.Edits, edit)
	return nil
}

// deriveTestName returns TestNoLease for the mutant no-lease.
func deriveTestName(mutantName string) string {
	name := "Test"
	for word := range strings.SplitSeq(mutantName, "-") {
		name += strings.ToUpper(word[:1]) + word[1:]
	}
	return name
}
