package shardmap

import (
	"hash/crc32"
	"unsafe"
)

// PartitionCount is the number of partitions that global keys hash to. It is part of the disk format.
const PartitionCount = 4096

// HashRange is the half-open interval [Lower, Upper) of the 32-bit hashes of a site's record names.
type HashRange struct{ Lower, Upper uint64 }

// Contains reports whether hash is in r.
func (r HashRange) Contains(hash uint32) bool {
	return r.Lower <= uint64(hash) && uint64(hash) < r.Upper
}

// IsEmpty reports whether r contains no hash.
func (r HashRange) IsEmpty() bool { return r.Lower >= r.Upper }

// GetEvenRange returns the range with the given index among rangeCount of equal size. It is part of the disk format.
func GetEvenRange(index, rangeCount int) HashRange {
	getBound := func(index int) uint64 { return (uint64(index)<<32 + uint64(rangeCount) - 1) / uint64(rangeCount) }
	return HashRange{Lower: getBound(index), Upper: getBound(index + 1)}
}

// GetPartition returns the partition of a global record. One shard has all records of a partition.
func GetPartition(name string) int { return int(HashName(name) % PartitionCount) }

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// HashName is part of the disk format: it decides which shard stores a record.
func HashName(name string) uint32 {
	hash := crc32.Checksum(unsafe.Slice(unsafe.StringData(name), len(name)), castagnoliTable) * 0x9e3779b1
	return hash ^ hash>>16
}
