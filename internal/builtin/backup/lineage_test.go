package backup

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"testing"
	"time"
)

func TestSuccessorOfBackupWithoutAnInstance(t *testing.T) {
	previous := Header{ID: "previous", Timestamp: 50, CreatedAt: time.Unix(50, 0)}
	for name, test := range map[string]struct {
		next       Header
		isAccepted bool
	}{
		"same cluster":             {Header{Instance: 7, InstanceCreatedAt: time.Unix(1, 0), Timestamp: 60}, true},
		"rebuilt cluster":          {Header{Instance: 7, InstanceCreatedAt: time.Unix(51, 0), Timestamp: 60}, false},
		"restored cluster":         {Header{Instance: 7, InstanceCreatedAt: time.Unix(51, 0), Timestamp: 1, RestoredID: "previous"}, true},
		"same, earlier release":    {Header{Timestamp: 60}, true},
		"rebuilt, earlier release": {Header{Timestamp: 1}, false},
	} {
		test.next.CreatedAt = time.Unix(200, 0)
		if err := test.next.CheckSuccessor(previous); (err == nil) != test.isAccepted {
			t.Errorf("%s: CheckSuccessor returned %v, expected acceptance %t", name, err, test.isAccepted)
		}
	}
}

// The nodes of previous are lost. The others have never met them since, and so have recovered with the same counter.
func TestSuccessorWithEqualGenerationCounter(t *testing.T) {
	previous := Header{ID: "previous", Instance: 7, Generation: 1, GenerationNonce: 3, Timestamp: 50, CreatedAt: time.Unix(50, 0)}
	next := Header{ID: "next", Instance: 7, Generation: 2, GenerationNonce: 5, Timestamp: 60, CreatedAt: time.Unix(60, 0)}
	if err := next.CheckSuccessor(previous); err != nil {
		t.Fatalf("setup: a higher counter is refused: %v", err)
	}
	next.Generation = previous.Generation
	next.Timestamp = previous.Timestamp - 1
	if err := next.CheckSuccessor(previous); err != nil || next.IsBefore(previous) {
		t.Fatalf("the later backup does not succeed the earlier one: %v", err)
	}
	if next.IncludesCommits(previous) {
		t.Fatal("the earlier backup is not kept")
	}
}

func TestSuccessorOfClusterWhoseClockWasAhead(t *testing.T) {
	previous := Header{ID: "previous", Instance: 6, InstanceCreatedAt: time.Unix(900, 0)}
	for _, restoredID := range []string{"previous", "other", ""} {
		next := Header{Instance: 7, InstanceCreatedAt: time.Unix(100, 0), RestoredID: restoredID}
		if err := next.CheckSuccessor(previous); (err == nil) != (restoredID == previous.ID) {
			t.Errorf("CheckSuccessor returned %v after the restore of %q", err, restoredID)
		}
	}
}

func TestRestoreWithoutAncestorsContinuesChain(t *testing.T) {
	base := &baseState{header: Header{ID: "last", Instance: 6}, backupIDs: []string{"last", "first"}, sorted: make([]fingerprint, 1)}
	for _, restoredID := range []string{"first", "last", "unrelated"} {
		if err := base.checkIncrement(Header{Instance: 7, RestoredID: restoredID}); (err == nil) == (restoredID == "unrelated") {
			t.Errorf("checkIncrement returned %v after the restore of %q", err, restoredID)
		}
	}
}

// An earlier release has restored the instances 7 and 8, and has recorded no ancestors.
func TestChainForgetsKnownAncestors(t *testing.T) {
	var chain []io.Reader
	for _, header := range []Header{{ID: "first", Instance: 6}, {ID: "second", BaseID: "first", Instance: 7, RestoredID: "first"},
		{ID: "third", BaseID: "second", Instance: 8, RestoredID: "second"}, {ID: "fourth", BaseID: "third", Instance: 8, RestoredID: "second"}} {
		var output bytes.Buffer
		e, err := newEncoder(&output, header)
		if err = errors.Join(err, e.writeRecords("site", samplePages[0]), e.writeTrailer()); err != nil {
			t.Fatal(err)
		}
		chain = append(chain, &output)
	}
	base, err := Cluster{OnProgress: func(Phase, int64, int64) {}}.readBase(t.Context(), chain)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := base.header.getLineage(), []uint64{8, 7, 6}; !slices.Equal(actual, expected) {
		t.Errorf("the lineage is %v, expected %v", actual, expected)
	}
	if base.checkIncrement(Header{Instance: 9, RestoredID: "unrelated"}) == nil {
		t.Error("checkIncrement accepted an unrelated cluster")
	}
}

// An earlier release has restored instance 7. Instance 8 was restored from a backup of it that is not in the chain.
func TestChainCompletesPartialAncestors(t *testing.T) {
	headers := []Header{{ID: "third", Instance: 8, RestoredID: "file"}, {ID: "second", Instance: 7, RestoredID: "first"},
		{ID: "first", Instance: 6}, {ID: "legacy", Instance: legacyNonce}}
	for _, c := range []struct{ recorded, expected []uint64 }{
		{[]uint64{7, 0}, []uint64{7, 6}},
		{[]uint64{9, 7, 0}, []uint64{9, 7, 6}},
		{[]uint64{9, 0}, []uint64{9, 0}},
		{[]uint64{7, 5}, []uint64{7, 5}},
		{[]uint64{legacyNonce, 0}, []uint64{legacyNonce, 0}},
		{[]uint64{0}, []uint64{0}},
	} {
		headers[0].Ancestors = hex.EncodeToString(encodeIdentities(c.recorded...))
		if actual := (Header{Ancestors: findAncestors(headers)}).getLineage()[1:]; !slices.Equal(actual, c.expected) {
			t.Errorf("the recorded ancestors %v become %v, expected %v", c.recorded, actual, c.expected)
		}
	}
}

func TestOmittedGenerationReplacesBackup(t *testing.T) {
	previous := Header{ID: "previous", Instance: 7, Generation: 1, GenerationNonce: 11, Timestamp: 100}
	for name, test := range map[string]struct {
		next        Header
		isSuccessor bool
	}{
		"the side that the recovery left out": {Header{Instance: 7, Timestamp: 200}, false},
		"another recovery":                    {Header{Instance: 7, Generation: 1, GenerationNonce: 12, Timestamp: 200}, false},
		"an earlier snapshot":                 {Header{Instance: 7, Generation: 1, GenerationNonce: 11, Timestamp: 50}, false},
		"a later snapshot":                    {Header{Instance: 7, Generation: 1, GenerationNonce: 11, Timestamp: 200}, true},
		"a later recovery":                    {Header{Instance: 7, Generation: 2, GenerationNonce: 13, Timestamp: 50}, true},
	} {
		if err := test.next.CheckSuccessor(previous); (err == nil) != test.isSuccessor {
			t.Errorf("%s: CheckSuccessor returns %v, expected a success: %t", name, err, test.isSuccessor)
		}
	}
}
