package quarantine

import (
	"bytes"
	"io"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
)

// blockingReader returns the bytes of source, and then waits for release.
type blockingReader struct {
	source    io.Reader
	isBlocked chan<- struct{}
	release   <-chan struct{}
}

func (r blockingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if err != nil {
		r.isBlocked <- struct{}{}
		<-r.release
	}
	return count, err
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestOnlyTheOneCallThatHasTakenTheMemoryIsBlamed(t *testing.T) {
	const minBytes, residentBytes = 16 << 20, 1 << 30
	type call struct {
		byteCount    int64
		initialBytes uint64
	}
	list := openTestList(t, t.TempDir(), 1)
	defer residentLabelValue.Store(nil)
	for name, test := range map[string]struct {
		calls []call
		// isBlamed is for the first call.
		isBlamed bool
	}{
		"one large call among later ones":    {[]call{{minBytes, 0}, {0, residentBytes}, {0, residentBytes - 1}}, true},
		"several calls share the memory":     {[]call{{minBytes, 0}, {minBytes, 0}}, false},
		"a long call beside other memory":    {[]call{{minBytes / 8, 0}}, false},
		"the memory is from before the call": {[]call{{minBytes, residentBytes - 1}}, false},
	} {
		var calls sync.WaitGroup
		isBlocked, release := make(chan struct{}), make(chan struct{})
		for index, c := range test.calls {
			// The functions of this package count as the project's, so bytes.Buffer.ReadFrom stands for the application.
			procedure := list.WrapProcedure("p", func(*activity.Activity, []byte) ([]byte, error) {
				var memory bytes.Buffer
				_, err := memory.ReadFrom(blockingReader{io.LimitReader(zeroReader{}, c.byteCount), isBlocked, release})
				return memory.Bytes(), err
			})
			residentLabelValue.Store(new(strconv.FormatUint(c.initialBytes, 16)))
			calls.Go(func() { _, _ = procedure(nil, []byte{byte(index)}) })
			<-isBlocked
		}
		runtime.GC()
		culprit, expected := findCulprit(residentBytes, minBytes), Report{Procedure: "p", InputHash: xxhash.Sum64([]byte{0})}
		if (culprit != nil) != test.isBlamed || culprit != nil && culprit.Report != expected {
			t.Errorf("%s: the culprit is %+v, expected the first call: %t", name, culprit, test.isBlamed)
		}
		close(release)
		calls.Wait()
	}
}
