package activity

import (
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// maxCachedCallers bounds a callerCache, which is emptied when it is full.
const maxCachedCallers = 4096

// callerCache decodes each principal once.
type callerCache struct {
	callers       map[string]*protocol.Caller
	reportRefusal protocol.RefusalReporter
}

// getOrCreateCaller returns nil for the empty principal.
func (c *callerCache) getOrCreateCaller(principal string) *protocol.Caller {
	if caller := c.callers[principal]; caller != nil || principal == "" {
		return caller
	}
	if c.callers == nil || len(c.callers) >= maxCachedCallers {
		c.callers = map[string]*protocol.Caller{}
	}
	caller := protocol.ParseCaller(strings.Clone(principal))
	caller.ReportRefusal = c.reportRefusal
	c.callers[caller.Principal] = caller
	return caller
}

// decodeCaller is getOrCreateCaller without a copy of a known principal.
func (c *callerCache) decodeCaller(principal []byte) *protocol.Caller {
	if len(principal) == 0 {
		return nil
	}
	if caller := c.callers[string(principal)]; caller != nil {
		return caller
	}
	return c.getOrCreateCaller(string(principal))
}

// GetClient returns the client on whose behalf a runs, or nil.
func (a *Activity) GetClient() *protocol.Caller { return a.client }

// getClient returns the client of the activity that c starts.
func (c *Child) getClient() *protocol.Caller {
	if c.omitsClient {
		return nil
	}
	return c.parent.client
}

// getPrincipal returns protocol.Call.Principal. Only a procedure can ask for its client.
func (c *Child) getPrincipal() string {
	if c.procedure == "" {
		return ""
	}
	return c.getClient().GetPrincipal()
}
