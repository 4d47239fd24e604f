package quarantine

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

const monitorRestartDelay = 10 * time.Second

// watchedNode is one call of WatchNode.
type watchedNode struct {
	logger      *slog.Logger
	getSettings func() MonitorSettings
}

// supervisor keeps one monitor running while the process has a node, because a process has one crash output.
var supervisor struct {
	// lifecycleMutex orders the starts and stops, and protects stopMonitor.
	lifecycleMutex sync.Mutex
	stopMonitor    func()
	nodesMutex     sync.Mutex
	nodes          []*watchedNode
}

// CanMonitor is false for a library that another program has loaded, because the executable then has no monitor.
func CanMonitor() bool {
	info, exists := debug.ReadBuildInfo()
	return !exists || !slices.ContainsFunc(info.Settings, func(setting debug.BuildSetting) bool {
		return setting.Key == "-buildmode" && setting.Value != "exe" && setting.Value != "pie"
	})
}

// WatchNode has a crash of the process reported for the node of getSettings, until stop is called.
func WatchNode(logger *slog.Logger, getSettings func() MonitorSettings) (stop func()) {
	node := &watchedNode{logger: logger, getSettings: getSettings}
	changeNodes(func(nodes []*watchedNode) []*watchedNode { return append(nodes, node) })
	return func() {
		changeNodes(func(nodes []*watchedNode) []*watchedNode {
			return slices.DeleteFunc(nodes, func(other *watchedNode) bool { return other == node })
		})
	}
}

func changeNodes(change func([]*watchedNode) []*watchedNode) {
	supervisor.lifecycleMutex.Lock()
	defer supervisor.lifecycleMutex.Unlock()
	supervisor.nodesMutex.Lock()
	supervisor.nodes = change(supervisor.nodes)
	hasNodes := len(supervisor.nodes) > 0
	supervisor.nodesMutex.Unlock()
	switch {
	case hasNodes && supervisor.stopMonitor == nil:
		supervisor.stopMonitor = superviseMonitor()
	case !hasNodes:
		supervisor.stopMonitor()
		supervisor.stopMonitor = nil
	}
}

func visitNodes(visit func(*watchedNode)) {
	supervisor.nodesMutex.Lock()
	defer supervisor.nodesMutex.Unlock()
	for _, node := range supervisor.nodes {
		visit(node)
	}
}

func listSettings() (settings []MonitorSettings) {
	visitNodes(func(node *watchedNode) { settings = append(settings, node.getSettings()) })
	return settings
}

// superviseMonitor returns once the first monitor has the crash output.
func superviseMonitor() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var goroutine sync.WaitGroup
	current, err := startMonitor()
	goroutine.Go(func() {
		for ; ; current, err = startMonitor() {
			if current != nil {
				err = current.sendSettings(ctx, listSettings)
			}
			if ctx.Err() != nil {
				return
			}
			visitNodes(func(node *watchedNode) { node.logger.Warn("the crash monitor does not run", "error", err) })
			if errors.Is(err, errOutputReplaced) {
				return
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(monitorRestartDelay):
			}
		}
	})
	return func() {
		cancel()
		goroutine.Wait()
	}
}
