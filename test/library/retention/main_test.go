// Black-box tests of retention rules, and of the built-in procedures across splits.
package retention_test

import (
	"testing"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }
