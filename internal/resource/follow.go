package resource

import (
	"context"
	"os"
	"time"
)

const followInterval = 2 * time.Second

// FollowLimits sets GOMAXPROCS, and keeps it and GetMemoryLimit current in the background until ctx ends.
// Only a process that is dedicated to one node calls it.
func FollowLimits(ctx context.Context) {
	root := os.DirFS("/")
	appliedLimits := describeProcessorLimits(root)
	resetProcessors()
	setDedicatedProcess(true)
	go func() {
		defer setDedicatedProcess(false)
		ticker := time.NewTicker(followInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			memoryLimit.Store(readMemoryLimit())
			if limits := describeProcessorLimits(root); limits != appliedLimits {
				appliedLimits = limits
				resetProcessors()
			}
		}
	}()
}
