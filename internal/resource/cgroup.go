package resource

import (
	"io/fs"
	"path"
	"slices"
	"strings"
)

const cgroupMountPath = "sys/fs/cgroup"

// readCgroupFiles returns the content of the files fileName of the process's cgroup and of its ancestors, each of which
// limits the process. root is the root of the file system. controller is empty for version 2 of cgroups.
// A container may have its own cgroup mounted as the top one, so absent directories are skipped.
func readCgroupFiles(root fs.FS, controller, fileName string) (contents []string) {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // A system without cgroups lacks the file.
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || !slices.Contains(strings.Split(fields[1], ","), controller) {
			continue
		}
		for directory := path.Join("/", fields[2]); ; directory = path.Dir(directory) {
			if content, err := fs.ReadFile(root, path.Join(cgroupMountPath, controller, directory, fileName)); err == nil {
				contents = append(contents, strings.TrimSpace(string(content)))
			}
			if directory == "/" {
				break
			}
		}
	}
	return contents
}
