package container

// Extend appends zero values to slice until it has at least length elements.
func Extend[T any](slice []T, length int) []T {
	if length <= len(slice) {
		return slice
	}
	return append(slice, make([]T, length-len(slice))...)
}

// ConvertSlice returns the result of convert for each of values. It never returns nil.
func ConvertSlice[From, To any](values []From, convert func(From) To) []To {
	result := make([]To, len(values))
	for index, value := range values {
		result[index] = convert(value)
	}
	return result
}
