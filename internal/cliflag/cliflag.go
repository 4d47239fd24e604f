// Package cliflag marks the flags that package cli does not read from the environment.
package cliflag

import "github.com/spf13/pflag"

const commandLineAnnotation = "command-line-only"

// IgnoreEnvironment marks a flag whose environment variable is meant for other commands.
func IgnoreEnvironment(flag *pflag.Flag) {
	flag.Annotations = map[string][]string{commandLineAnnotation: nil}
}

// IsEnvironmentIgnored reports whether IgnoreEnvironment has marked flag.
func IsEnvironmentIgnored(flag *pflag.Flag) bool {
	_, isMarked := flag.Annotations[commandLineAnnotation]
	return isMarked
}
