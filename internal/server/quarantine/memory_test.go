package quarantine

import (
	"bytes"
	"io"
	"runtime"
	"slices"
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
		isBlamed, hasEqualInputs bool
		// cachedCount calls follow, which return and leave their memory behind.
		cachedCount int
	}{
		"one large call among later ones":    {calls: []call{{minBytes, 0}, {0, residentBytes}, {0, residentBytes - 1}}, isBlamed: true},
		"several calls share the memory":     {calls: []call{{minBytes, 0}, {minBytes, 0}, {minBytes, 0}}},
		"calls with equal inputs share it":   {calls: slices.Repeat([]call{{minBytes / 8, 0}}, 2*len(slotFunctions)), hasEqualInputs: true},
		"a long call beside other memory":    {calls: []call{{minBytes / 8, 0}}},
		"short calls have filled a cache":    {calls: []call{{0, 0}}, cachedCount: 2 * len(slotFunctions)},
		"the memory is from before the call": {calls: []call{{minBytes, residentBytes - 1}}},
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
			input := []byte{byte(index)}
			if test.hasEqualInputs {
				input[0] = 0
			}
			calls.Go(func() { _, _ = procedure(nil, input) })
			<-isBlocked
		}
		cache := make([]bytes.Buffer, test.cachedCount)
		for index := range cache {
			runWithLabels("p", uint64(index), func() { _, _ = cache[index].ReadFrom(io.LimitReader(zeroReader{}, minBytes/8)) })
		}
		runtime.GC()
		culprit, expected := findCulprit(residentBytes, minBytes), Report{Procedure: "p", InputHash: xxhash.Sum64([]byte{0})}
		if (culprit != nil) != test.isBlamed || culprit != nil && culprit.Report != expected {
			t.Errorf("%s: the culprit is %+v, expected the first call: %t", name, culprit, test.isBlamed)
		}
		close(release)
		calls.Wait()
		runtime.KeepAlive(cache)
	}
}
