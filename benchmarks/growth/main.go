// Command growth saturates a site that has one shard on one core, adds three nodes to it, and measures the rate that
// the site then reaches unaided. docs/reference/benchmarks.md has its command.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

const (
	addedNodeCount, clientsPerSite = 3, 2
	// The rate before the addition is that of the best of baselineCount intervals.
	interval, baselineCount = 10 * time.Second, 3
)

type options struct {
	binary                                                                 string
	siteCount, otherCoreCount, firstCore, basePort, workerCount, slotCount int
	duration                                                               time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "fencetx", "`path` of the fencetx binary")
	flag.IntVar(&o.siteCount, "sites", 5, "number of sites")
	flag.IntVar(&o.otherCoreCount, "other-cores", 5, "cores of the node of each other site")
	flag.IntVar(&o.firstCore, "first-core", 0, "number of the first core of the nodes; pin this command to other cores")
	flag.IntVar(&o.basePort, "base-port", 20000, "first of 300 ports")
	flag.IntVar(&o.workerCount, "workers", 2000, "bookings in flight")
	flag.IntVar(&o.slotCount, "slots", 32, "voyages of each booking")
	flag.DurationVar(&o.duration, "duration", 5*time.Minute, "time after the addition of the nodes")
	flag.Parse()
	if err := runBenchmark(&o); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runBenchmark(o *options) (err error) {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	c := &cluster{options: o, nextCore: o.firstCore}
	if o.binary, err = filepath.Abs(o.binary); err != nil {
		return err
	}
	if c.directory, err = os.MkdirTemp("", "fencetx-growth-"); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(c.directory) }() // The directory is temporary.
	defer c.stopNodes()
	if err := c.startSites(ctx); err != nil {
		return err
	}
	l := &load{slotCount: o.slotCount}
	for index := range clientsPerSite * o.siteCount {
		site := index % o.siteCount
		client, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{c.getURL(site)}, HomeSite: getSiteName(site)})
		if err != nil {
			return err
		}
		defer func() { _ = client.Close() }() // The results are already printed.
		l.clients = append(l.clients, freight.NewClient(client))
	}
	if err := l.startWorkers(ctx, o.workerCount); err != nil {
		return err
	}
	return measureGrowth(ctx, c, l)
}

// measureRate prints the commits a second of the next interval, and the failures so far.
func measureRate(l *load) float64 {
	start, before := time.Now(), l.committedCount.Load()
	time.Sleep(interval)
	rate := float64(l.committedCount.Load()-before) / time.Since(start).Seconds()
	fmt.Printf("%.0f/%d ", rate, l.countFailures())
	return rate
}

func measureGrowth(ctx context.Context, c *cluster, l *load) error {
	var baseline, last float64
	fmt.Printf("Rate/failures in each %s, with one node: ", interval)
	for range baselineCount {
		baseline = max(baseline, measureRate(l))
	}
	deadline := time.Now().Add(c.duration)
	for range addedNodeCount {
		if err := c.addNode(ctx); err != nil {
			return err
		}
	}
	fmt.Print("\nAfter the addition: ")
	for time.Until(deadline) >= interval && ctx.Err() == nil {
		last = measureRate(l)
	}
	status, err := c.runCommand(ctx, "status", "--url", c.getURL(1))
	if err != nil {
		return err
	}
	fmt.Println()
	for line := range strings.Lines(status) {
		if strings.HasPrefix(line, "Balancing") || strings.HasPrefix(line, "site-") {
			fmt.Println(strings.Join(strings.Fields(line), " "))
		}
	}
	lostHoldCount, err := l.verifyState(ctx)
	fmt.Printf("Last rate: %.2f times the first peak. Failed bookings: %d of %d. %s\nLost holds: %d of %d. Verified: %t\n",
		last/baseline, l.countFailures(), l.lastNumber.Load(), l.firstFailure, lostHoldCount, holdCount, err == nil)
	return err
}
