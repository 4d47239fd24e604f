package goroutine

import "unsafe"

// Labels is the immutable set of a goroutine's profiler labels, or nil. A new goroutine inherits that of its creator.
type Labels unsafe.Pointer

// GetLabels returns the labels of the calling goroutine. Package pprof has no such function, so the runtime exports this one.
//
//go:linkname GetLabels runtime/pprof.runtime_getProfLabel
func GetLabels() Labels

// SetLabels gives the calling goroutine nil or a result of GetLabels.
//
//go:linkname SetLabels runtime/pprof.runtime_setProfLabel
func SetLabels(labels Labels)
