package harness

import "time"

// repeatAction calls action now and after each interval, until the result is called.
func (c *Cluster) repeatAction(interval time.Duration, action func()) (stop func()) {
	isStopped := false
	var runAction func()
	runAction = func() {
		if !isStopped {
			action()
			c.Schedule(interval, runAction)
		}
	}
	runAction()
	return func() { isStopped = true }
}

// CycleProcessor stalls the processor for stallTime after each runTime, until the result is called.
func (n *Node) CycleProcessor(runTime, stallTime time.Duration) (stop func()) {
	return n.cluster.repeatAction(runTime+stallTime, func() { n.StallProcessor(stallTime) })
}

// CycleDisk is CycleProcessor for the disk.
func (n *Node) CycleDisk(runTime, stallTime time.Duration) (stop func()) {
	return n.cluster.repeatAction(runTime+stallTime, func() { n.StallDisk(stallTime) })
}
