package provision

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
)

// maxPreviousAddresses lets an operator correct a new address twice before the first restart.
const maxPreviousAddresses = 3

// recordPreviousAddresses gives the members of cluster the peer addresses at which they may still run with the file
// stored. Both have the same sites and nodes. A list that cluster already has, even an empty one, stays.
func recordPreviousAddresses(cluster, stored *config.Cluster) {
	for _, site := range cluster.Sites {
		for index := range site.Nodes {
			member := &site.Nodes[index]
			if member.PreviousPeerAddresses != nil {
				continue
			}
			previous := stored.GetMember(stored.GetTopology().FindNode(member.Name).ID)
			for _, address := range slices.Concat([]string{previous.PeerAddress}, previous.PreviousPeerAddresses) {
				if address != member.PeerAddress && len(member.PreviousPeerAddresses) < maxPreviousAddresses {
					member.PreviousPeerAddresses = append(member.PreviousPeerAddresses, address)
				}
			}
		}
	}
}
