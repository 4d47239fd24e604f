package procedurebinding

import (
	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
)

// An input needs no reservation if it has at most maxSmallInputBytes, or decodes to less than minReservedBytes.
// The limit on pending requests covers those.
const maxSmallInputBytes, minReservedBytes = 4 << 10, 2 << 20

// estimateMemory returns the bytes to reserve for the decoding or canonicalization of arguments, or 0.
func estimateMemory(procedure nodeapi.Procedure[fencetx.Tx], arguments []byte, isCanonicalized bool) int64 {
	if len(arguments) <= maxSmallInputBytes || procedure.EstimateMemory == nil {
		return 0
	}
	if byteCount := procedure.EstimateMemory(arguments, isCanonicalized, minReservedBytes); byteCount >= minReservedBytes {
		return byteCount
	}
	return 0
}

// estimateKeyedMemory is estimateMemory for the arguments of idempotency.RunProcedure, whose root canonicalizes the input.
func estimateKeyedMemory(wrapped nodeapi.Procedure[fencetx.Tx], arguments []byte) int64 {
	if len(arguments) <= maxSmallInputBytes {
		return 0
	}
	invocation, err := idempotency.ParseInvocation(arguments)
	if err != nil {
		return 0
	}
	return estimateMemory(wrapped, invocation.Arguments, true)
}
