package resource

import "testing"

func TestKernelCoreIsReservedOnlyFromAnUnlimitedDefault(t *testing.T) {
	for _, test := range []struct {
		variable                  string
		processorCount, coreCount int
		expected                  bool
	}{{"", 3, 3, true}, {"", 8, 8, true}, {"", 2, 2, false}, {"3", 3, 3, false}, {"", 3, 32, false}} {
		if needsKernelCore(test.variable, test.processorCount, test.coreCount) != test.expected {
			t.Errorf("needsKernelCore is %t for %+v", !test.expected, test)
		}
	}
}
