package main

import (
	"fmt"
	"io/fs"
	"path"
	"strings"
)

const journalIndexPath = "journal/README.md"

const journalIndexFormat = `# Journal

An entry's figures describe the commit at which it was written; [the manual](../docs/README.md) describes the present.
Start with the [survey of orphan elimination](orphan-elimination-survey.md).

## Decisions

One entry for each design decision: the problem, every option that was tried with its numbers, the wrong guesses, and
the choice.

%s
## Bugs

One entry for each bug or suspected bug: how it showed, its cause, its fix and its test. The open ones are the
[known issues](../docs/reference/known-issues.md).

%s`

// renderJournalIndex lists the titles of the journal's entries, in the order of their file names.
func renderJournalIndex(module fs.FS) (string, error) {
	entryPaths, err := fs.Glob(module, "journal/*.md")
	if err != nil {
		return "", err
	}
	var decisions, bugs strings.Builder
	for _, entryPath := range entryPaths {
		if entryPath == journalIndexPath {
			continue
		}
		content, err := fs.ReadFile(module, entryPath)
		if err != nil {
			return "", err
		}
		firstLine, _, _ := strings.Cut(string(content), "\n")
		title, hasTitle := strings.CutPrefix(firstLine, "# ")
		if !hasTitle {
			return "", fmt.Errorf(`%s starts with %q, expected "# TITLE"`, entryPath, firstLine)
		}
		name, list := path.Base(entryPath), &decisions
		if strings.HasPrefix(name, "bug-") || strings.HasPrefix(name, "suspicion-") {
			list = &bugs
		}
		fmt.Fprintf(list, "- [%s](%s)\n", title, name)
	}
	return fmt.Sprintf(journalIndexFormat, &decisions, &bugs), nil
}
