// Black-box tests of one-shot transactions and the operations of a Tx.
package transaction_test

import (
	"testing"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }
