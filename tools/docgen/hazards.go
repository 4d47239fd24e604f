package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/tools/internal/mutation"
)

const hazardsIntroduction = `# Hazards

A hazard is an order of events that would break a promise, and that one clause of the [protocol](protocol.md) prevents.
Each hazard has a test that forces those events on the real code, and a [mutant](testing.md#mutants): an edit that
removes the clause, to show that the test then fails.

This page is an index. Each linked file states its hazards and their defenses, and is beside the file with their tests.
In those statements, writer B changes x on shard X and y on shard Y from 0 to 1, and no activity of transaction A may
see different values of x and y. Labels such as F4 name the protocol's rules.
`

// renderHazards lists the mutants' names by topic and file. A mutant without a topic is listed under its package.
func renderHazards(module fs.FS) (string, error) {
	mutants, err := mutation.LoadMutants(module)
	if err != nil {
		return "", err
	}
	namesByTopicAndPath := map[string]map[string][]string{}
	for _, m := range mutants {
		topic := cmp.Or(m.Topic, "Package `"+m.GetTestDirectory()+"`")
		if namesByTopicAndPath[topic] == nil {
			namesByTopicAndPath[topic] = map[string][]string{}
		}
		namesByTopicAndPath[topic][m.Path] = append(namesByTopicAndPath[topic][m.Path], m.Name)
	}
	var page strings.Builder
	page.WriteString(hazardsIntroduction)
	for _, topic := range slices.Sorted(maps.Keys(namesByTopicAndPath)) {
		fmt.Fprintf(&page, "\n## %s\n\n", topic)
		namesByPath := namesByTopicAndPath[topic]
		for _, path := range slices.Sorted(maps.Keys(namesByPath)) {
			names := strings.Join(namesByPath[path], ", ")
			fmt.Fprintf(&page, "- [%s](../../%s): %s\n", strings.TrimSuffix(path, ".mutants"), path, names)
		}
	}
	return page.String(), nil
}
