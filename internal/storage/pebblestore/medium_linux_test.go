package pebblestore

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func TestMediumErrorDamagesOneReplica(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG, syscall.EUCLEAN} {
		t.Run(errno.Error(), func(t *testing.T) {
			memory := createReplicas(t)
			path := listPaths(t, memory, tableSuffix)[replicaCount]
			store := openScrubbedStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if _, err := memory.Stat(path + quarantineSuffix); err != nil && operation.Kind == errorfs.OpFileReadAt && operation.Path == path {
					return errno
				}
				return nil
			})))
			waitForScrub(t, store)
			if damaged := listDamagedReplicas(t, store, 2); !slices.Equal(damaged, []int{0}) {
				t.Errorf("replicas %v are damaged, expected replica 0", damaged)
			}
			storagetest.RequireNoError(t, store.Close())
		})
	}
}
