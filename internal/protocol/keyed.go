package protocol

import "github.com/galloway-freight/fencetx/internal/protocol/wire"

// KeyedRunProcedure runs another procedure under an idempotency key. Its arguments start with the key and that name.
const KeyedRunProcedure = "fencetx.run_idempotent"

// GetProcedureName returns the procedure that the client asked for, also under an idempotency key.
func (r *Request) GetProcedureName() string {
	if r.Procedure != KeyedRunProcedure {
		return r.Procedure
	}
	arguments := wire.Reader{Data: r.Arguments}
	arguments.GetBytes()
	return arguments.GetString()
}

// GetInputLength returns the length of Arguments, without the key and the name that wrap those of a keyed run.
func (r *Request) GetInputLength() int {
	if r.Procedure != KeyedRunProcedure {
		return len(r.Arguments)
	}
	arguments := wire.Reader{Data: r.Arguments}
	key, name, input := arguments.GetBytes(), arguments.GetBytes(), arguments.GetBytes()
	if arguments.Err != nil || arguments.HasMore() || max(len(key), len(name)) > MaxKeyBytes {
		return len(r.Arguments)
	}
	return len(input)
}
