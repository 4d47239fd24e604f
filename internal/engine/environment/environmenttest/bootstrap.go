package environmenttest

import (
	"math/rand/v2"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/bootstrap"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// BootstrapDisk gives an empty disk the plan of a bootstrap of layout. Every call uses the same instance.
func BootstrapDisk(test testing.TB, disk *memdisk.Disk, layout *topology.Topology) {
	lifecycle := disk.OpenLifecycle(rand.Uint64)
	plan := bootstrap.Plan{Instance: instance.NewID(1, 1), Token: lifecycle.GetState().Token, GroupCount: len(layout.Groups)}
	if err := bootstrap.ApplyPlan(lifecycle, plan); err != nil {
		test.Fatal(err)
	}
}
