package datadir

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

// An operator repairs the identity file with another node's, which must not move the data into that node's generation.
// So an empty file repeats each generation other than 0 in its name, after markerPrefix.
const markerPrefix = "generation-"

func listExpectedMarkers(id generation.ID) []string {
	if id.Counter == 0 {
		return nil
	}
	return []string{markerPrefix + id.String()}
}

func (l *layout) listMarkers() ([]string, error) {
	names, err := l.fs.List(l.path)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, markerPrefix) }), err
}

// saveMarker precedes the identity file that has id.
func (l *layout) saveMarker(id generation.ID) error {
	names, err := l.listMarkers()
	for _, name := range names {
		err = errors.Join(err, l.fs.Remove(l.getPath(name)))
	}
	for _, name := range listExpectedMarkers(id) {
		file, createErr := l.fs.Create(l.getPath(name), vfs.WriteCategoryUnspecified)
		if createErr != nil {
			return createErr
		}
		err = errors.Join(err, file.Sync(), file.Close())
	}
	return errors.Join(err, fsutil.SyncDirectory(l.fs, l.path))
}

// checkMarker exempts an empty or frozen directory, which may have crashed just after saveMarker.
func (l *layout) checkMarker(state generation.State) error {
	names, err := l.listMarkers()
	expected := listExpectedMarkers(state.Generation)
	if err != nil || state.IsEmpty() || state.Phase == generation.PhaseFrozen || slices.Equal(names, expected) {
		return err
	}
	return fmt.Errorf("%s is of another generation than the data: the directory has the files %q, expected %q; "+
		"copy it from a node whose %s* files have the same names", identityName, names, expected, markerPrefix)
}
