package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// The clients' ports follow options.basePort, and the others follow these offsets from it.
const peerPortOffset, grpcPortOffset = 100, 200

// cluster runs each node as a process on cores of its own.
type cluster struct {
	*options
	directory string
	processes []*exec.Cmd
	// nextCore is the first core that no node has.
	nextCore int
}

func getSiteName(index int) string { return fmt.Sprint("site-", index) }

func (c *cluster) getURL(nodeIndex int) string {
	return fmt.Sprint("http://127.0.0.1:", c.basePort+nodeIndex)
}

func (c *cluster) runCommand(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Dir = c.directory
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("fencetx %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return string(output), nil
}

func (c *cluster) startNode(ctx context.Context, name string, coreCount int) error {
	logFile, err := os.Create(filepath.Join(c.directory, name+".log"))
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }() // The process has its own descriptor.
	command := exec.CommandContext(ctx, "taskset", "-c", fmt.Sprintf("%d-%d", c.nextCore, c.nextCore+coreCount-1),
		c.binary, "node", "--config", filepath.Join(c.directory, "deployment", "nodes", name, "node.toml"))
	command.Stderr = logFile
	if err := command.Start(); err != nil {
		return err
	}
	c.processes, c.nextCore = append(c.processes, command), c.nextCore+coreCount
	return nil
}

// startSites gives site 0 a node with one core, and each other site a larger one.
func (c *cluster) startSites(ctx context.Context) error {
	text := fmt.Sprintf("cluster-id = 'growth'\nround-trips = '10ms'\nemulate-round-trips = true\nallow-unauthenticated-clients = true\n"+
		"client-port = %d\npeer-port = %d\ngrpc-port = %d\n", c.basePort, c.basePort+peerPortOffset, c.basePort+grpcPortOffset)
	for index := range c.siteCount {
		text += fmt.Sprintf("[[sites]]\nname = '%s'\nhosts = ['127.0.0.1']\n", getSiteName(index))
	}
	if err := os.WriteFile(filepath.Join(c.directory, "topology.toml"), []byte(text), 0o600); err != nil {
		return err
	}
	if _, err := c.runCommand(ctx, "init", "topology.toml", "--deployment-dir", "deployment"); err != nil {
		return err
	}
	for index, coreCount := 0, 1; index < c.siteCount; index, coreCount = index+1, c.otherCoreCount {
		if err := c.startNode(ctx, getSiteName(index)+"-node-1", coreCount); err != nil {
			return err
		}
	}
	if _, err := c.runCommand(ctx, "bootstrap", "--url", c.getURL(0)); err != nil {
		return err
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Second) {
		if _, err := c.runCommand(ctx, "status", "--check", "--url", c.getURL(0)); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// addNode adds a node with one core to site 0.
func (c *cluster) addNode(ctx context.Context) error {
	index := len(c.processes)
	name := fmt.Sprintf("%s-node-%d", getSiteName(0), index-c.siteCount+2)
	_, err := c.runCommand(ctx, "topology", "add-node", name, "--site", getSiteName(0), "--url", c.getURL(1),
		"--peer-address", fmt.Sprint("127.0.0.1:", c.basePort+peerPortOffset+index), "--client-address", fmt.Sprint("127.0.0.1:", c.basePort+index),
		"--topology-file", "topology.toml", "--deployment-dir", "deployment")
	if err != nil {
		return err
	}
	return c.startNode(ctx, name, 1)
}

func (c *cluster) stopNodes() {
	for _, command := range c.processes {
		// The process may have ended, and its exit status is that of the signal.
		_ = command.Process.Kill()
		_ = command.Wait()
	}
}
