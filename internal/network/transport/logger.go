package transport

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const logInterval = 10 * time.Second

// limitedLogger writes each message at most once per link and logInterval.
type limitedLogger struct {
	logger  *slog.Logger
	mutex   sync.Mutex
	entries map[logKey]logEntry
}

type logKey struct {
	message string
	link    *link
}

type logEntry struct {
	nextTime        time.Time
	suppressedCount int
}

func newLimitedLogger(logger *slog.Logger) *limitedLogger {
	return &limitedLogger{logger: logger, entries: make(map[logKey]logEntry)}
}

// logEvent logs message, which must be a constant. l is nil if the peer is unknown.
func (g *limitedLogger) logEvent(level slog.Level, message string, l *link, err error) {
	key, now := logKey{message, l}, time.Now()
	g.mutex.Lock()
	entry := g.entries[key]
	isSuppressed := now.Before(entry.nextTime)
	if isSuppressed {
		entry.suppressedCount++
		g.entries[key] = entry
	} else {
		g.entries[key] = logEntry{nextTime: now.Add(logInterval)}
	}
	g.mutex.Unlock()
	if isSuppressed {
		return
	}
	var attributes []slog.Attr
	if l != nil {
		attributes = append(attributes, slog.String("peer", l.peer.Name), slog.Any("peer_id", l.id), slog.String("address", l.peer.Address))
	}
	attributes = append(attributes, slog.Any("error", err))
	if entry.suppressedCount > 0 {
		attributes = append(attributes, slog.Int("suppressed_count", entry.suppressedCount))
	}
	g.logger.LogAttrs(context.Background(), level, message, attributes...)
}
