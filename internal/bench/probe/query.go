package probe

import (
	"bytes"
	"fmt"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/bench/history"
)

const namePrefix = "probe/"

// listIndex finds the lists of a probe by the result of getPrefix.
var listIndex = fencetx.NewIndex("bench.lists_by_probe")

func extractProbeName(name, _ []byte, emit func(term []byte)) {
	emit(name[:bytes.LastIndexByte(name, '/')+1])
}

// getPrefix returns the start of the names of the probe's records.
func (a *activity) getPrefix() string { return fmt.Sprintf("%s%x/%d/", namePrefix, a.RunID, a.Number) }

// findInPage reads a record through a range or an index. A phantom then shows as a view in which only that record is absent.
func (a *activity) findInPage(record int) (fencetx.Record, error) {
	key := a.getKey(record)
	var page fencetx.Page
	var err error
	if a.Role == history.RoleSnapshot && record < listCount && a.random.IntN(2) == 0 {
		page, err = listIndex.Read(a.uncancelled, a.tx, fencetx.Lookup{Site: key.Site, Term: a.getPrefix()})
	} else {
		page, err = a.tx.ReadRange(a.uncancelled, fencetx.Range{Site: key.Site, Prefix: a.getPrefix(), End: fmt.Sprint(a.getPrefix(), record+1)})
	}
	if err != nil {
		return fencetx.Record{}, err
	}
	for _, found := range page.Records {
		if found.Key == key {
			return found, nil
		}
	}
	return fencetx.Record{}, fencetx.ErrNotFound
}
