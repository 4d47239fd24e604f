package shard

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
)

func (i *inquirer) AskToSkip(owner protocol.ActivityID, number uint64) {
	i.env.SendToLeader(owner.Transaction.Coordinator, &protocol.SkipQuery{Owner: owner, Shard: i.replica.group, ShardTerm: i.term, Number: number})
}

// HandleSkipAnswer ignores the answer to a query of another term, whose number may belong to a later operation.
func (l *Leader) HandleSkipAnswer(answer *protocol.SkipAnswer) {
	if answer.ShardTerm == l.term {
		l.table.HandleSkipAnswer(answer.Owner, answer.Number, answer.IsHeld)
	}
}
