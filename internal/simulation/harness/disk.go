package harness

import "github.com/galloway-freight/fencetx/internal/storage/memdisk"

// GetDisk returns the node's current disk.
func (n *Node) GetDisk() *memdisk.Disk { return n.disk }
