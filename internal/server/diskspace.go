package server

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/storage/diskspace"
)

const diskSpaceAdvice = "free or add space, or run `fencetx archive`"

// listDiskProblems returns the problems for adminv1.DirectoryStatus. Their text does not change with each write.
func (s *Server) listDiskProblems() (problems []string) {
	for _, usage := range s.directory.Space.ListUsages() {
		marginMiB := usage.MarginBytes >> 20
		switch usage.Level {
		case diskspace.LevelLow:
			problems = append(problems, fmt.Sprintf("%s has little disk space at %s, and counts as full below %d MiB; %s",
				s.config.Name, usage.Directory, marginMiB, diskSpaceAdvice))
		case diskspace.LevelFull:
			problems = append(problems, fmt.Sprintf("%s has a full disk at %s, and its shards take no new data unless both other replicas have space; %s",
				s.config.Name, usage.Directory, diskSpaceAdvice))
		case diskspace.LevelNormal:
		}
	}
	if s.directory.Space.IsWaiting() {
		problems = append(problems, s.config.Name+" has no disk space left, and its replicas wait; free or add space")
	}
	for _, group := range s.getEngine().ListWaitingForSpace() {
		problems = append(problems, fmt.Sprintf("%s has no disk space for a copy of %s, without which its replica cannot catch up; free or add space",
			s.config.Name, s.getGroupName(group)))
	}
	return problems
}
