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
