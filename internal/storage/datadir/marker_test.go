package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func TestCopiedIdentityChangesGeneration(t *testing.T) {
	ids := []generation.ID{generation.GetInitialID(instance.Legacy), {Counter: 1, Nonce: 2}, {Counter: 1, Nonce: 3}}
	for _, own := range ids {
		for _, copied := range ids {
			options := Options{ClusterID: "cluster-a", NodeName: "node-a", FS: vfs.NewMem()}
			directory, err := Open("data", options)
			storagetest.RequireNoError(t, err)
			storagetest.RequireNoError(t, directory.SaveState(generation.State{Instance: instance.Legacy, Generation: own}))
			storagetest.RequireNoError(t, directory.Close())
			replacement := directory.files.identity
			replacement.Generation = copied
			storagetest.RequireNoError(t, writeIdentity(options.FS, directory.files.getPath(identityName), replacement))
			directory, err = Open("data", options)
			if own != copied {
				storagetest.RequireErrorContains(t, err, "another generation")
				continue
			}
			storagetest.RequireNoError(t, err)
			storagetest.RequireNoError(t, directory.Close())
		}
	}
}

func TestInterruptedErasureKeepsData(t *testing.T) {
	options := Options{ClusterID: "cluster-a", NodeName: "node-a", FS: vfs.NewMem()}
	directory, err := Open("data", options)
	storagetest.RequireNoError(t, err)
	storagetest.RequireNoError(t, directory.SaveState(generation.State{Phase: phaseErasing}))
	storagetest.RequireNoError(t, directory.Close())
	storagetest.RequireNoError(t, options.FS.RemoveAll(directory.files.getPath(logName)))
	directory, err = Open("data", options)
	storagetest.RequireNoError(t, err)
	if state := directory.GetState(); !state.IsEmpty() || state.Phase != generation.PhaseActive {
		t.Errorf("state is %+v, expected that of a new directory", state)
	}
	storagetest.RequireNoError(t, directory.Close())
}
