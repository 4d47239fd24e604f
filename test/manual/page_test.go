//go:build !race

package manual

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const moduleRoot = "../.."

var (
	markNames = []string{"run", "start", "cluster", "checkout", "exit", "file", "from"}

	linkPattern          = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	inlineCodePattern    = regexp.MustCompile("`[^`]*`")
	headingPattern       = regexp.MustCompile(`(?m)^#+ (.*)$`)
	anchorOmittedPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// block is a fenced code block.
type block struct {
	lineNumber int
	language   string
	marks      map[string]string
	text       string
}

func (b block) hasMark(name string) bool {
	_, exists := b.marks[name]
	return exists
}

// page is a Markdown file. prose is its text outside the blocks.
type page struct {
	path   string
	prose  string
	blocks []block
}

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	checkNoError(t, err)
	return string(content)
}

func readPage(t *testing.T, path string) page {
	t.Helper()
	p := page{path: path}
	var open *block
	for index, line := range slices.Collect(strings.Lines(readText(t, path))) {
		info, isFence := strings.CutPrefix(strings.TrimSpace(line), "```")
		switch {
		case isFence && open == nil:
			language, marks, _ := strings.Cut(info, " ")
			open = &block{lineNumber: index + 1, language: language, marks: map[string]string{}}
			for mark := range strings.FieldsSeq(marks) {
				name, value, _ := strings.Cut(mark, "=")
				if !slices.Contains(markNames, name) {
					t.Errorf("%s:%d: mark is %q; expected one of %q", path, index+1, name, markNames)
				}
				open.marks[name] = value
			}
		case isFence:
			p.blocks, open = append(p.blocks, *open), nil
		case open != nil:
			open.text += line
		default:
			p.prose += line
		}
	}
	return p
}

// runForEachPage runs check in one subtest for each page.
func runForEachPage(t *testing.T, check func(t *testing.T, p page)) {
	for _, pattern := range []string{"README.md", "CHANGELOG.md", "docs/*.md", "docs/*/*.md"} {
		paths, err := filepath.Glob(filepath.Join(moduleRoot, pattern))
		checkNoError(t, err)
		for _, path := range paths {
			t.Run(filepath.Base(path), func(t *testing.T) { check(t, readPage(t, path)) })
		}
	}
}

// TestExcerptsMatchTheirSources ties a fragment to a file that is compiled and tested. The fragment may
// omit lines, and differ in indentation and alignment.
func TestExcerptsMatchTheirSources(t *testing.T) {
	splitLines := func(text string) (lines []string) {
		for line := range strings.Lines(text) {
			if line = strings.Join(strings.Fields(line), " "); line != "" && line != "..." {
				lines = append(lines, line)
			}
		}
		return lines
	}
	runForEachPage(t, func(t *testing.T, p page) {
		for _, b := range p.blocks {
			if !b.hasMark("from") {
				continue
			}
			sourceLines := splitLines(readText(t, filepath.Join(moduleRoot, b.marks["from"])))
			for _, line := range splitLines(b.text) {
				index := slices.Index(sourceLines, line)
				if index < 0 {
					t.Errorf("%s:%d: %s has no line %q after the block's previous line", p.path, b.lineNumber, b.marks["from"], line)
					break
				}
				sourceLines = sourceLines[index+1:]
			}
		}
	})
}

func TestRelativeLinksResolve(t *testing.T) {
	runForEachPage(t, func(t *testing.T, p page) {
		for _, link := range linkPattern.FindAllStringSubmatch(inlineCodePattern.ReplaceAllString(p.prose, ""), -1) {
			target, anchor := p.path, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(p.path), link[1])
			}
			isAnchor := func(heading []string) bool {
				return strings.ReplaceAll(anchorOmittedPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", p.path, err)
			} else if anchor != "" && !slices.ContainsFunc(headingPattern.FindAllStringSubmatch(readPage(t, target).prose, -1), isAnchor) {
				t.Errorf("%s: %s has no heading with the anchor %q", p.path, target, anchor)
			}
		}
	})
}

func TestIndexLinksToEveryPage(t *testing.T) {
	directory := filepath.Join(moduleRoot, "docs")
	index := readText(t, filepath.Join(directory, "README.md"))
	paths, err := fs.Glob(os.DirFS(directory), "*/*.md")
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has %d pages, with error %v; expected some", directory, len(paths), err)
	}
	for _, path := range paths {
		if !strings.Contains(index, "]("+path+")") {
			t.Errorf("docs/README.md has no link to %s", path)
		}
	}
}
