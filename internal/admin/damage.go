package admin

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// listDamage describes each replica that is damaged or whose records are disputed, and each shard that fails reads of an index.
func listDamage(nodes []*adminv1.NodeStatus) (problems []string) {
	for _, node := range nodes {
		for _, replica := range node.Replicas {
			subject, remedy := replica.Group+" on "+node.Name, "its leader repairs it"
			if replica.Leader == "" {
				remedy = "keep its data directory and start the group's other nodes, and if no leader follows, use the recover command"
			}
			if replica.Damage != "" {
				problems = append(problems, fmt.Sprintf("%s is damaged (%s); %s", subject, replica.Damage, remedy))
			}
			if replica.IndexFailure != "" && replica.Leader == node.Name {
				problems = append(problems, fmt.Sprintf("%s fails reads of an index, because %s; change or delete that record, "+
					"or correct the function and rename the index", replica.Group, replica.IndexFailure))
			}
			if replica.IndexLag != "" && replica.Leader == node.Name {
				problems = append(problems, fmt.Sprintf("%s is behind with an index, whose reads are slow or fail meanwhile, because %s; "+
					"make that function faster", replica.Group, replica.IndexLag))
			}
			if replica.IsDigestDisputed {
				problems = append(problems, subject+" has other records than another replica, and no quorum confirms them")
			}
		}
	}
	return problems
}
