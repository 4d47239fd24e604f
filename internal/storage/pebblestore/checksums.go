package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

const (
	// pageBytes is the part of a table that one checksum covers.
	pageBytes     = fsutil.BlockSize
	checksumBytes = 4
	sizeBytes     = 8
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	errChecksum   = errors.New("checksum mismatch")
)

// isFileDamage distinguishes the errors that a file causes from those of the environment, such as a lack of descriptors.
func isFileDamage(err error) bool { return errors.Is(err, errChecksum) || fsutil.IsDataLoss(err) }

// computeFileChecksum includes the name, so that the content of another file is invalid.
func computeFileChecksum(name string, content []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(name), checksumTable), checksumTable, content)
}

func appendFileChecksum(name string, content []byte) []byte {
	return binary.LittleEndian.AppendUint32(content, computeFileChecksum(name, content))
}

// readCheckedFile returns the argument of the appendFileChecksum whose result is in the file at path.
func readCheckedFile(fs vfs.FS, path string) ([]byte, error) {
	data, err := fsutil.ReadFile(fs, path)
	if err != nil {
		return nil, err
	}
	length := len(data) - checksumBytes
	if length < 0 || binary.LittleEndian.Uint32(data[length:]) != computeFileChecksum(fs.PathBase(path), data[:length]) {
		return nil, errChecksum
	}
	return data[:length], nil
}

// pageChecksums describes the content of one table. Pebble's own checksums are stored in the blocks that they
// cover, so they accept a block of an earlier table that a lost write leaves behind.
type pageChecksums struct {
	size      int64
	checksums []uint32
}

func (c *pageChecksums) addContent(data []byte) {
	for len(data) > 0 {
		offset := int(c.size % pageBytes)
		if offset == 0 {
			c.checksums = append(c.checksums, 0)
		}
		length, last := min(len(data), pageBytes-offset), &c.checksums[len(c.checksums)-1]
		*last = crc32.Update(*last, checksumTable, data[:length])
		c.size, data = c.size+int64(length), data[length:]
	}
}

// readPages fills buffer from offset, or up to the end of the table. Both are aligned to pages.
func (c *pageChecksums) readPages(file io.ReaderAt, buffer []byte, offset int64) ([]byte, error) {
	length := int(max(min(int64(len(buffer)), c.size-offset), 0))
	if byteCount, err := file.ReadAt(buffer, offset); byteCount < length {
		return nil, fmt.Errorf("read at offset %d: %w", offset+int64(byteCount), err)
	}
	for page := range slices.Chunk(buffer[:length], pageBytes) {
		if crc32.Checksum(page, checksumTable) != c.checksums[offset/pageBytes] {
			return nil, fmt.Errorf("%w at offset %d", errChecksum, offset)
		}
		offset += pageBytes
	}
	return buffer[:length], nil
}

// getChecksumPaths returns the paths of a table's checksum file and of its mirror.
func getChecksumPaths(fs vfs.FS, tablePath string) [2]string {
	return [...]string{tablePath + checksumSuffix, fs.PathJoin(fs.PathDir(tablePath), mirrorPrefix+fs.PathBase(tablePath)+checksumSuffix)}
}

func writeChecksums(fs vfs.FS, tablePath string, c *pageChecksums) error {
	paths := getChecksumPaths(fs, tablePath)
	return errors.Join(writeChecksumFile(fs, paths[0], c), writeChecksumFile(fs, paths[1], c))
}

func writeChecksumFile(fs vfs.FS, path string, c *pageChecksums) error {
	content := binary.LittleEndian.AppendUint64(nil, uint64(c.size))
	for _, checksum := range c.checksums {
		content = binary.LittleEndian.AppendUint32(content, checksum)
	}
	return fsutil.WriteFile(fs, path, appendFileChecksum(fs.PathBase(path), content))
}

// readChecksums fails with errChecksum if neither copy is valid, because the table's content may then be stale.
func readChecksums(fs vfs.FS, tablePath string) (*pageChecksums, error) {
	for _, path := range getChecksumPaths(fs, tablePath) {
		if c, err := readChecksumFile(fs, path); c != nil || err != nil {
			return c, err
		}
	}
	return nil, fmt.Errorf("%w: neither its checksum file nor the mirror of that is valid", errChecksum)
}

// readChecksumFile returns nil if the file at path is missing or invalid.
func readChecksumFile(fs vfs.FS, path string) (*pageChecksums, error) {
	content, err := readCheckedFile(fs, path)
	if err != nil && !isFileDamage(err) {
		return nil, err
	}
	if len(content) < sizeBytes {
		return nil, nil
	}
	c := &pageChecksums{size: int64(binary.LittleEndian.Uint64(content))}
	if int64(len(content)) != sizeBytes+(c.size+pageBytes-1)/pageBytes*checksumBytes {
		return nil, nil
	}
	for checksum := range slices.Chunk(content[sizeBytes:], checksumBytes) {
		c.checksums = append(c.checksums, binary.LittleEndian.Uint32(checksum))
	}
	return c, nil
}
