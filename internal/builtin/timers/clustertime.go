package timers

const (
	// ClusterTimeProcedure returns an encoded walltime.Interval.
	ClusterTimeProcedure = "fencetx.read_cluster_time"
	// CommitDeadlineProcedure sets the commit deadline that its input has in Unix milliseconds.
	CommitDeadlineProcedure = "fencetx.set_commit_deadline"
)
