package datadir

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

// A node with a changed instance would advise its operator to discard an intact directory.
func TestNoFlippedBitChangesTheIdentity(t *testing.T) {
	fs := vfs.NewMem()
	expected := identity{FormatVersion: formatVersion, ClusterID: "cluster-a", NodeName: "node-a",
		State: generation.State{
			Instance:   instance.ID{CreatedAt: 1_799_412_649_365, Nonce: 745_958_436_364_080_877},
			Generation: generation.ID{Counter: 1, Nonce: 23}, Highest: generation.ID{Counter: 2, Nonce: 45},
			Token: 67, Phase: generation.PhaseStopped, Plan: []byte("abc"),
		}}
	storagetest.RequireNoError(t, writeIdentity(fs, identityName, expected))
	intact, err := fsutil.ReadFile(fs, identityName)
	storagetest.RequireNoError(t, err)
	for bit := range 8 * len(intact) {
		damaged := bytes.Clone(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		storagetest.WriteFile(t, fs, identityName, damaged)
		actual, err := verifyIdentity(fs, identityName, expected)
		actual.Checksum = 0
		if err == nil && !reflect.DeepEqual(actual, expected) {
			t.Fatalf("bit %d changes the identity to %+v, expected an error", bit, actual)
		}
	}

	expected.NodeName = "node-b"
	storagetest.WriteFile(t, fs, identityName, bytes.Replace(intact, []byte("node-a"), []byte(expected.NodeName), 1))
	if _, err := verifyIdentity(fs, identityName, expected); err != nil {
		t.Errorf("a copy with another node_name is refused: %v", err)
	}
}
