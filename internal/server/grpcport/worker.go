package grpcport

import "sync"

// maxIdleWorkers goroutines keep their stacks between calls. A call occupies one until its transaction ends.
const maxIdleWorkers = 1024

// workerPool runs each call on the goroutine that finished last, whose stack is the most likely to be in a cache.
type workerPool struct {
	mutex     sync.Mutex
	idle      []chan *call
	isStopped bool
}

func (p *workerPool) startCall(c *call) {
	p.mutex.Lock()
	if len(p.idle) == 0 {
		p.mutex.Unlock()
		go p.runWorker(c)
		return
	}
	calls := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	p.mutex.Unlock()
	calls <- c
}

func (p *workerPool) runWorker(c *call) {
	for calls := make(chan *call, 1); c != nil; c = <-calls {
		c.runHandler()
		p.releaseWorker(calls)
	}
}

func (p *workerPool) releaseWorker(calls chan *call) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped || len(p.idle) == maxIdleWorkers {
		close(calls)
	} else {
		p.idle = append(p.idle, calls)
	}
}

func (p *workerPool) stopWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, calls := range p.idle {
		close(calls)
	}
	p.idle, p.isStopped = nil, true
}
