package simulation

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// record is a key that the workload uses. Names are unique in the cluster.
type record struct {
	name string
	// shard has owned the record in epoch.
	shard ident.GroupID
	epoch uint64
	// partner is the other record of a pair, or nil. Every commit keeps the two equal, and only
	// writePair and probes change them.
	partner *record
	// ceiling is the capacity of a counter, and 0 for a register.
	ceiling int64
}

// recordSet is all records of a simulation.
type recordSet struct {
	// getLayout returns the newest topology.
	getLayout func() *topology.Topology
	all       []*record
	// paired has both records of each pair that is not a probe's. unpaired has the other registers and the counters.
	paired, unpaired []*record
	// requestIDs has the registers that only answerRequest changes.
	requestIDs []*record
}

func drawRecords(g generator, c *workloadConfig, shards []ident.GroupID, getLayout func() *topology.Topology) recordSet {
	set := recordSet{getLayout: getLayout}
	for range c.PairCount {
		first := set.addPair(g, shards)
		set.paired = append(set.paired, first, first.partner)
	}
	for range c.RegisterCount {
		set.unpaired = append(set.unpaired, set.addRecord("r", drawElement(g, shards...)))
	}
	for range c.RequestIDCount {
		set.requestIDs = append(set.requestIDs, set.addRecord("i", drawElement(g, shards...)))
	}
	for range c.CounterCount {
		counter := set.addRecord("c", drawElement(g, shards...))
		counter.ceiling = drawElement[int64](g, 1, 3, 8, 50)
		set.unpaired = append(set.unpaired, counter)
	}
	g.Shuffle(len(set.unpaired), func(i, j int) { set.unpaired[i], set.unpaired[j] = set.unpaired[j], set.unpaired[i] })
	return set
}

func (s *recordSet) addRecord(prefix string, shard ident.GroupID) *record {
	layout := s.getLayout()
	added := &record{name: findOwnedName(layout, shard, fmt.Sprintf("%s%d@%d", prefix, len(s.all), shard)), shard: shard, epoch: layout.GetOwnershipEpoch(shard)}
	s.all = append(s.all, added)
	return added
}

// addPair returns the first record of a new pair.
func (s *recordSet) addPair(g generator, shards []ident.GroupID) *record {
	first, second := s.addRecord("x", drawElement(g, shards...)), s.addRecord("y", drawElement(g, shards...))
	first.partner, second.partner = second, first
	return first
}

// access is an operation on a record.
type access struct {
	record    *record
	operation protocol.Operation
}

func newAccess(target *record, operation protocol.Operation) access {
	operation.Key = protocol.Key{Name: target.name}
	return access{target, operation}
}

func newGet(target *record) access {
	return newAccess(target, protocol.Operation{Kind: protocol.OperationGet})
}

func newPut(target *record, value protocol.Value) access {
	return newAccess(target, protocol.Operation{Kind: protocol.OperationPut, Value: value})
}

// newRegisterValue returns a value that no other write has. Its padding varies the size of log entries.
func (w *workload) newRegisterValue() protocol.Value {
	w.lastValue++
	text := strconv.AppendInt(bytes.Repeat([]byte("0"), drawElement(w.generator, 0, 0, 0, 300)), w.lastValue, 10)
	return protocol.Value{Kind: protocol.ValueBytes, Bytes: text}
}

func (w *workload) drawCounterValue(target *record) protocol.Value {
	return protocol.Value{Kind: protocol.ValueCounter, Counter: w.Int64N(target.ceiling + 1)}
}

// drawRecord prefers a record of shard, and favours the first candidates so that some are hot.
func (w *workload) drawRecord(candidates []*record, shard ident.GroupID) *record {
	var target *record
	for range 4 {
		if target = candidates[w.IntN(1+w.IntN(len(candidates)))]; shard == 0 || target.shard == shard {
			break
		}
	}
	return target
}

// drawAccess returns a random operation on a register or a counter.
func (w *workload) drawAccess(t *transaction, shard ident.GroupID) access {
	candidates := w.records.unpaired
	if len(t.usedRecords) > 0 && w.drawBool(w.config.ReuseProbability) {
		candidates = t.usedRecords
	}
	target := w.drawRecord(candidates, shard)
	t.usedRecords = append(t.usedRecords, target)
	if t.IsSnapshot {
		return newGet(target)
	}
	// Occasionally a register is used as a counter or the reverse, which changes the record's type.
	isCounter := (target.ceiling > 0) != w.drawBool(w.config.TypeChangeProbability)
	var result access
	switch choice := w.IntN(20); {
	case w.drawBool(w.config.TypeChangeProbability):
		result = newPut(target, protocol.Value{})
	case !isCounter && w.drawBool(w.config.InsertProbability):
		insert := newAccess(target, protocol.Operation{Kind: protocol.OperationInsert, Value: w.newRegisterValue()})
		result = drawElement(w.generator, insert, insert, newPut(target, protocol.Value{}))
	case choice < 2 || !isCounter && choice < 8:
		result = newGet(target)
	case choice < 3 || !isCounter && choice < 11:
		result = newAccess(target, protocol.Operation{Kind: protocol.OperationGetForUpdate})
	case !isCounter:
		result = newPut(target, w.newRegisterValue())
	case choice < 4:
		result = newPut(target, w.drawCounterValue(target))
	default:
		result = newAccess(target, protocol.Operation{Kind: protocol.OperationAdd, Delta: drawElement[int64](w.generator, -3, -1, -1, 0, 1, 1, 3),
			Floor: drawElement[int64](w.generator, 0, 0, 0, 1), Ceiling: max(target.ceiling, 1)})
	}
	result.operation.NoWait = w.drawBool(w.config.NoWaitProbability)
	result.operation.SkipsLocked = w.drawBool(w.config.NoWaitProbability)
	return result
}

func convertValue(value protocol.Value) history.Value {
	switch value.Kind {
	case protocol.ValueBytes:
		number, err := strconv.ParseInt(string(value.Bytes), 10, 64)
		if err != nil {
			panic(fmt.Sprintf("a register holds %q, which no transaction wrote", value.Bytes))
		}
		return history.Value{Kind: history.ValueRegister, Number: number}
	case protocol.ValueCounter:
		return history.Value{Kind: history.ValueCounter, Number: value.Counter}
	default:
		return history.Value{}
	}
}

func convertOperation(operation protocol.Operation) *history.Operation {
	converted := &history.Operation{Key: operation.Key.Name, Delta: operation.Delta, Floor: operation.Floor, Ceiling: operation.Ceiling}
	converted.IsRequired = operation.IsRequired
	switch operation.Kind {
	case protocol.OperationPut:
		converted.Kind, converted.Value = history.OperationPut, convertValue(operation.Value)
	case protocol.OperationInsert:
		converted.Kind, converted.Value = history.OperationInsert, convertValue(operation.Value)
	case protocol.OperationAdd:
		converted.Kind = history.OperationAdd
	}
	return converted
}

// addResults maps the errors that are observations of an Add.
var addResults = map[txerror.Code]history.AddResult{
	txerror.OutOfBounds:     history.AddOutOfBounds,
	txerror.NotFound:        history.AddNotFound,
	txerror.InvalidArgument: history.AddNotCounter,
}
