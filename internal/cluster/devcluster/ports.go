package devcluster

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"syscall"

	"github.com/galloway-freight/fencetx/internal/socket/memnet"
	"github.com/galloway-freight/fencetx/internal/virtualtime"
	"github.com/galloway-freight/fencetx/txerror"
)

// Free ports come from below the kernel's ephemeral range, where an outgoing connection could take the
// port of a node that is restarting. The first port of a block is bound while a Layout uses the
// block, which keeps concurrent clusters apart.
const (
	firstBlockPort               = 10_240
	portsPerBlock                = 32
	minBlockCount, maxBlockCount = 128, 700
)

// countBlocks omits the blocks in a lowered ephemeral range, unless too few would remain.
func countBlocks() int {
	var firstEphemeralPort int
	text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err == nil {
		_, err = fmt.Sscan(string(text), &firstEphemeralPort)
	}
	count := (firstEphemeralPort - firstBlockPort) / portsPerBlock
	if err != nil || count < minBlockCount {
		return maxBlockCount
	}
	return min(count, maxBlockCount)
}

const loopbackHost = "127.0.0.1"

func formatAddress(port int) string { return fmt.Sprintf("%s:%d", loopbackHost, port) }

// checkPorts returns the addresses of count consecutive ports, or an error if one is in use.
func checkPorts(firstPort, count int) ([]string, error) {
	if firstPort < 1 || firstPort > math.MaxUint16-count+1 {
		return nil, txerror.New(txerror.InvalidArgument, "base port %d leaves no room for %d ports from 1 to %d", firstPort, count, math.MaxUint16)
	}
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = formatAddress(firstPort + index)
		listener, err := net.Listen("tcp", addresses[index])
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return nil, fmt.Errorf("the cluster needs ports %d to %d; choose another base port, or 0 for free ports: %w", firstPort, firstPort+count-1, err)
		}
	}
	return addresses, nil
}

// reservePorts returns count free addresses. The caller closes reservations, also after an error.
func reservePorts(count int) (addresses []string, reservations []io.Closer, err error) {
	if virtualtime.IsActive() {
		for range count {
			addresses = append(addresses, formatAddress(memnet.AllocatePort()))
		}
		return addresses, nil, nil
	}
	for _, block := range rand.Perm(countBlocks()) {
		firstPort := firstBlockPort + block*portsPerBlock
		reservation, err := net.Listen("tcp", formatAddress(firstPort))
		if err != nil {
			continue
		}
		reservations = append(reservations, reservation)
		if free, err := checkPorts(firstPort+1, min(portsPerBlock-1, count-len(addresses))); err == nil {
			addresses = append(addresses, free...)
		}
		if len(addresses) == count {
			return addresses, reservations, nil
		}
	}
	return nil, reservations, fmt.Errorf("found %d free loopback ports; the cluster needs %d", len(addresses), count)
}

// reserveEphemeralPort returns a port that the kernel selects, so it is in no range that a user has planned for a
// cluster. The reservation is bound and does not listen: a node can listen on the port, and the kernel assigns it
// to no other socket while that node restarts.
func reserveEphemeralPort() (port int, reservation io.Closer, err error) {
	if virtualtime.IsActive() {
		return memnet.AllocatePort(), io.NopCloser(nil), nil
	}
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return 0, nil, err
	}
	syscall.CloseOnExec(descriptor)
	socket := os.NewFile(uintptr(descriptor), "port reservation")
	// BSD lets two sockets share a port only if one has the wildcard address.
	bindErr := syscall.Bind(descriptor, &syscall.SockaddrInet4{})
	optionErr := syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	address, nameErr := syscall.Getsockname(descriptor)
	if err := errors.Join(bindErr, optionErr, nameErr); err != nil {
		return 0, nil, errors.Join(err, socket.Close())
	}
	return address.(*syscall.SockaddrInet4).Port, socket, nil
}
