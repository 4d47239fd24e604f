package history

// OperationChanges has a Page. The pages of one partition are in the order of their lines.
const OperationChanges = "changes"

// Page is one response to a consumer of the change feed, which started before the first operation.
type Page struct {
	Partition      int      `json:"partition"`
	PartitionCount int      `json:"partition_count"`
	Changes        []Change `json:"changes,omitempty"`
	HasMore        bool     `json:"has_more,omitempty"`
	// IsFinal reports that the page was requested after the last operation, and has no more.
	IsFinal bool `json:"is_final,omitempty"`
}

// Change is a new status or content of a booking.
type Change struct {
	Booking   Booking  `json:"booking"`
	Status    string   `json:"status"`
	Berths    []Window `json:"berths,omitempty"`
	Revision  int64    `json:"revision,omitempty"`
	Timestamp int64    `json:"timestamp,string"`
}
