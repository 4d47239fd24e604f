package pebblestore

import (
	"testing"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) {
	const fatalFunction = "github.com/galloway-freight/fencetx/internal/storage/pebblestore.pebbleLogger.Fatalf"
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction(fatalFunction))
}
