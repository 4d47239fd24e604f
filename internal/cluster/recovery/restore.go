package recovery

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// keepShardsClosed gives an unfinished restore to each shard that may lose commits, because the marker that keeps
// applications from it may be among those. A restore that has finished at any replica closes nothing.
func (p *Plan) keepShardsClosed(layout *topology.Topology, reports []Report) {
	var markers []protocol.RestoreMarker
	for _, report := range reports {
		for _, group := range report.Groups {
			if group.Replica != nil {
				markers = append(markers, group.Replica.RestoreMarker)
			}
		}
	}
	// A prepared restore has written no record, and may have been withdrawn.
	latest := protocol.SelectLatestMarker(markers)
	for index := range p.Groups {
		group := &p.Groups[index]
		if latest.State == protocol.RestoreStarted && group.MayLoseCommits && layout.GetGroup(group.ID).Role == topology.RoleShard {
			group.UnfinishedRestore = latest.BackupID
		}
	}
}

// GetUnfinishedRestores returns the GroupPlan.UnfinishedRestore of each shard that has one.
func (p *Plan) GetUnfinishedRestores() map[ident.GroupID]string {
	backupIDs := map[ident.GroupID]string{}
	for _, group := range slices.Concat(p.Inherited, p.Groups) {
		if group.UnfinishedRestore != "" {
			backupIDs[group.ID] = group.UnfinishedRestore
		}
	}
	return backupIDs
}
