package topology

import (
	"fmt"
	"strconv"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// kindWithCreators replaces ChangeAddSite in the binary encoding of a change that ends with its Creators.
const kindWithCreators = "create-site"

// Nonce is a random identifier. Its text is hexadecimal, because TOML and JavaScript lack unsigned 64-bit integers.
type Nonce uint64

// MarshalText implements encoding.TextMarshaler.
func (n Nonce) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(n)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Nonce) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*n = Nonce(value)
	return err
}

// Creator is a node that was running when groups were added, and on which they start.
type Creator struct {
	Node string `toml:"node" json:"node"`
	// Token identifies the node's data directory. No other directory starts the groups without data.
	Token Nonce `toml:"token" json:"token"`
	// Incarnation identifies the node's process, which has seen the groups' whole history.
	Incarnation Nonce `toml:"incarnation" json:"incarnation"`
}

// Creators are the initial voters of the groups that a change adds, in order of preference for the leadership. The last is
// the zero value if only two sites were running.
type Creators [ReplicaCount]Creator

func (c Creators) listNames() []string {
	if c[2] == (Creator{}) {
		return []string{c[0].Node, c[1].Node}
	}
	return []string{c[0].Node, c[1].Node, c[2].Node}
}

// HasCreators is false for a goal, and for a site that was added below cluster version 8.
func (c Change) HasCreators() bool { return c.Creators != Creators{} }

// GetGoal returns the change as an operator has requested it.
func (c Change) GetGoal() Change {
	c.Creators = Creators{}
	return c
}

// FindCreator returns the zero Creator unless a change has created group on node.
func (t *Topology) FindCreator(group ident.GroupID, node ident.NodeID) Creator {
	if found := t.GetGroup(group); found != nil {
		return found.creators[node]
	}
	return Creator{}
}

// startOnCreators replaces the initial voters of the last site's groups, and keeps their placement.
func (t *Topology) startOnCreators(creators Creators, groups []Group) error {
	voters, err := t.findVoters(creators.listNames())
	if err != nil {
		return err
	}
	byNode := indexCreators(creators, voters)
	for index := range groups {
		groups[index].Initial.Voters, groups[index].creators = voters, byNode
		groups[index].mergeDescriptor(groups[index].Initial)
	}
	return nil
}

func indexCreators(creators Creators, voters []ident.NodeID) map[ident.NodeID]Creator {
	byNode := map[ident.NodeID]Creator{}
	for index, id := range voters {
		byNode[id] = creators[index]
	}
	return byNode
}

func putCreators(w *wire.Writer, creators Creators) {
	for _, creator := range creators {
		w.PutString(creator.Node)
		w.PutFixed(uint64(creator.Token))
		w.PutFixed(uint64(creator.Incarnation))
	}
}

func getCreators(r *wire.Reader) (creators Creators) {
	for index := range creators {
		creators[index] = Creator{Node: r.GetString(), Token: Nonce(r.GetFixed()), Incarnation: Nonce(r.GetFixed())}
	}
	return creators
}
