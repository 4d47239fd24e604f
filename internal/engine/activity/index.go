package activity

import (
	"cmp"
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/txmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// activityIndex finds an activity by its ID until its parent can learn that it has ended. Most called
// activities are never looked up, so they enter the map only when one is.
type activityIndex struct {
	roots     txmap.Map[*root]
	indexed   map[protocol.ActivityID]*Activity
	unindexed container.List[*Activity]
}

func (x *activityIndex) addActivity(a *Activity) {
	if a.path == "" {
		*x.roots.Insert(a.tree.id) = a.tree.root
	} else {
		x.unindexed.PushBack(&a.indexLink, a)
	}
}

// registerCaller makes findCaller find a.
func (x *activityIndex) registerCaller(a *Activity) {
	if a.indexLink.IsLinked() {
		a.indexLink.Remove()
		x.indexed[a.getID()], a.isIndexed = a, true
		if a.self != nil {
			a.tree.localCaller = a
		}
	}
}

func (x *activityIndex) removeActivity(a *Activity) {
	switch {
	case a.path == "":
		x.roots.Delete(a.tree.id)
	case a.indexLink.IsLinked():
		a.indexLink.Remove()
	case a.isIndexed:
		delete(x.indexed, a.getID())
		if a.tree.localCaller == a {
			a.tree.localCaller = nil
		}
	}
}

// findCaller returns an activity that has made a remote call, or nil.
func (x *activityIndex) findCaller(id protocol.ActivityID) *Activity {
	switch t := x.roots.Get(id.Transaction); {
	case t != nil && id.Path == "":
		return &t.top
	case t != nil && t.localCaller != nil && t.localCaller.path == id.Path:
		return t.localCaller
	default:
		return x.indexed[id]
	}
}

func (x *activityIndex) promoteAll() {
	for x.unindexed.GetLength() > 0 {
		x.registerCaller(x.unindexed.GetFront())
	}
}

// findActivity returns any activity, or nil.
func (x *activityIndex) findActivity(id protocol.ActivityID) *Activity {
	x.promoteAll()
	return x.findCaller(id)
}

// listAll returns every activity, in the order of their IDs.
func (x *activityIndex) listAll() []*Activity {
	x.promoteAll()
	all := slices.Collect(maps.Values(x.indexed))
	x.roots.Visit(func(_ ident.TransactionID, t **root) { all = append(all, &(*t).top) })
	slices.SortFunc(all, func(left, right *Activity) int {
		return cmp.Or(left.tree.id.Compare(right.tree.id), cmp.Compare(left.path, right.path))
	})
	return all
}
