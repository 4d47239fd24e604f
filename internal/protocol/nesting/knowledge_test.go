package nesting

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const childCount = 8

type statement struct {
	status Status
	parent ident.Path
	index  uint32
}

func expandFacts(facts ...Fact) map[statement]bool {
	set := map[statement]bool{}
	for _, fact := range facts {
		for index := fact.First; index <= fact.Last; index++ {
			set[statement{fact.Status, fact.Parent, index}] = true
		}
	}
	return set
}

func TestKnowledgeMatchesSetOfStatements(t *testing.T) {
	parents := rapid.SampledFrom([]ident.Path{"", "\x00", "\x01", "\x00\x01"})
	indexes := rapid.Uint32Range(0, childCount-1)
	rapid.Check(t, func(t *rapid.T) {
		var knowledge Knowledge
		model := map[statement]bool{}
		drawPath := func(t *rapid.T) ident.Path { return parents.Draw(t, "parent").AppendChild(indexes.Draw(t, "index")) }
		add := func(t *rapid.T) {
			fact := Fact{Status: Status(rapid.IntRange(0, int(Settled)).Draw(t, "status")), Parent: parents.Draw(t, "parent"), First: indexes.Draw(t, "first")}
			fact.Last = rapid.Uint32Range(fact.First, childCount-1).Draw(t, "last")
			previousCount := len(model)
			maps.Copy(model, expandFacts(fact))
			if isNew := knowledge.Add(fact); isNew != (len(model) > previousCount) {
				t.Fatalf("Add(%v) returned %t", fact, isNew)
			}
		}
		t.Repeat(map[string]func(*rapid.T){"add": add, "addAgain": add,
			"forget": func(t *rapid.T) {
				path := drawPath(t)
				knowledge.ForgetSubtree(path)
				maps.DeleteFunc(model, func(s statement, _ bool) bool { return s.status == Settled && path.Contains(s.parent) })
			},
			"": func(t *rapid.T) {
				checkCanonicalForm(t, knowledge, model)
				checkQueries(t, knowledge, model, drawPath(t), drawPath(t))
			}})
	})
}

func checkCanonicalForm(t *rapid.T, knowledge Knowledge, model map[statement]bool) {
	rangeCount := 0
	for s := range model {
		if !model[statement{s.status, s.parent, s.index + 1}] {
			rangeCount++
		}
	}
	if !maps.Equal(expandFacts(knowledge...), model) || len(knowledge) != rangeCount {
		t.Fatalf("knowledge is %v, expected %v in %d ranges", knowledge, model, rangeCount)
	}
	failures := slices.DeleteFunc(slices.Clone(knowledge), func(fact Fact) bool { return fact.Status == Settled })
	if !slices.Equal(knowledge.GetFailures(), failures) {
		t.Fatalf("the failures of %v are %v", knowledge, knowledge.GetFailures())
	}
}

func checkQueries(t *rapid.T, knowledge Knowledge, model map[statement]bool, owner, requester ident.Path) {
	hasEnded, hasInherited := false, owner.Contains(requester)
	for s := range model {
		if child := s.parent.AppendChild(s.index); child.Contains(owner) {
			hasEnded = true
			hasInherited = hasInherited || (s.status == Settled && s.parent.Contains(requester) && !child.Contains(requester))
		}
	}
	if _, actual := knowledge.FindInheritingAncestor(owner, requester); actual != hasInherited {
		t.Fatalf("FindHeir(%s, %s) is %t in %v", owner, requester, actual, knowledge)
	}
	if isCovered := slices.ContainsFunc(knowledge, func(fact Fact) bool { return fact.Covers(owner) }); isCovered != hasEnded ||
		knowledge.HasEnded(owner) != hasEnded {
		t.Fatalf("%s has Covers=%t and HasEnded=%t in %v", owner, isCovered, knowledge.HasEnded(owner), knowledge)
	}
}

func TestGetFactAcceptsOnlyValidFacts(t *testing.T) {
	for fact, isValid := range map[Fact]bool{{Undone, "\x01", 2, 300}: true, {Settled + 1, "", 0, 0}: false, {Settled, "", 2, 1}: false} {
		var w wire.Writer
		PutFact(&w, fact)
		r := wire.Reader{Data: w.Data}
		if decoded := GetFact(&r); (r.Err == nil) != isValid || (isValid && decoded != fact) {
			t.Errorf("%v decodes to %v with error %v", fact, decoded, r.Err)
		}
	}
}

func TestSelectFactsOmitsSettledCousins(t *testing.T) {
	var k Knowledge
	expected := []Fact{NewFact(Undone, "\x00\x01"), NewFact(Settled, "\x00"), NewFact(Settled, "\x02\x00"), NewFact(Settled, "\x02\x03\x00")}
	for _, fact := range append([]Fact{NewFact(Settled, "\x01\x00"), NewFact(Settled, "\x02\x01\x00"), NewFact(Settled, "\x03\x00")}, expected...) {
		k.Add(fact)
	}
	if actual := k.SelectFacts("\x02\x03"); !slices.Equal(actual, expected) {
		t.Errorf("the selected facts are %v, expected %v", actual, expected)
	}
}

func TestMergesInOrderDoNotMoveLaterRanges(t *testing.T) {
	const childCount = 20_000
	failure := Fact{Status: Undone, First: 3, Last: 3}
	k := Knowledge{failure}
	for index := uint32(0); index <= childCount; index += 2 {
		k.Add(Fact{Status: Settled, First: index, Last: index})
	}
	moveCount := 0
	for index := uint32(1); index < childCount; index += 2 {
		last := &k[len(k)-1]
		k.Add(Fact{Status: Settled, First: index, Last: index})
		if last != &k[len(k)-1] {
			moveCount++
		}
	}
	if len(k) != 2 || k[0] != failure || k[1] != (Fact{Status: Settled, Last: childCount}) {
		t.Fatalf("the knowledge is %v, expected the failure and one range", k)
	}
	if moveCount > maxMovedFacts+1 {
		t.Fatalf("%d merges moved the last range, expected at most %d", moveCount, maxMovedFacts+1)
	}
}
