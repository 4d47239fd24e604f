package main

import (
	"cmp"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
)

// server is a PostgreSQL server that listens only on a socket in its own directory.
type server struct {
	t                          *testing.T
	binaryDirectory, directory string
	// credential is nil unless the test runs as root, which PostgreSQL refuses.
	credential *syscall.Credential
}

func findBinaryDirectory(t *testing.T) string {
	if directory := os.Getenv("POSTGRESQL_BIN"); directory != "" {
		return directory
	}
	path, err := exec.LookPath("pg_ctl")
	if err == nil {
		return filepath.Dir(path)
	}
	// Debian keeps the server programs out of PATH.
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/pg_ctl")
	if len(paths) == 0 {
		t.Skip("pg_ctl is not on PATH; install PostgreSQL, or set POSTGRESQL_BIN to the directory that has it")
	}
	return filepath.Dir(paths[0])
}

func startServer(t *testing.T) *server {
	// Another user cannot enter t.TempDir, and its path may be too long for a socket.
	directory, err := os.MkdirTemp("/tmp", "fencetx-billing-")
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	s := &server{t: t, binaryDirectory: findBinaryDirectory(t), directory: directory}
	if os.Geteuid() == 0 {
		owner, err := user.Lookup("nobody")
		requireNoError(t, err)
		userID, userErr := strconv.Atoi(owner.Uid)
		groupID, groupErr := strconv.Atoi(owner.Gid)
		requireNoError(t, cmp.Or(userErr, groupErr, os.Chown(directory, userID, groupID)))
		s.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	}
	s.runControl("initdb", "-o", "-U postgres -A trust -E UTF8 --locale=C --no-sync")
	s.startProcess()
	t.Cleanup(s.crashProcess)
	return s
}

func (s *server) getURL() string {
	return "host=" + s.directory + " port=5432 user=postgres dbname=postgres sslmode=disable"
}

func (s *server) runControl(arguments ...string) {
	s.t.Helper()
	command := exec.Command(filepath.Join(s.binaryDirectory, "pg_ctl"), append(arguments, "-D", "data", "--wait", "--timeout", "300")...)
	command.Dir, command.SysProcAttr = s.directory, &syscall.SysProcAttr{Credential: s.credential}
	output, err := command.CombinedOutput()
	if err != nil {
		s.t.Fatalf("pg_ctl %q: %v\n%s", arguments, err, output)
	}
}

func (s *server) startProcess() {
	s.runControl("start", "-l", "server.log", "-o", "-c listen_addresses= -p 5432 -k "+s.directory)
}

// crashProcess stops the server without a checkpoint, so the next start recovers from its log.
func (s *server) crashProcess() { s.runControl("stop", "--mode=immediate") }
