package continuous

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/galloway-freight/fencetx/internal/objectstore"
)

// errNoOwner may also mean a file:// destination that this node does not share, so only an operator's command claims it.
var errNoOwner = errors.New("the destination has neither " + ownerName + " nor a segment; mount it or, if it was emptied, repeat backup --continuous")

// owner is the content of the file ownerName.
type owner struct {
	Instance    uint64 `json:"instance,string"`
	LegacyID    uint64 `json:"legacyId,omitempty,string"`
	IsEncrypted bool   `json:"encrypted"`
}

func (j *Job) getOwner() owner {
	return owner{Instance: j.Source.Instance, LegacyID: j.Source.LegacyID, IsEncrypted: len(j.Recipients) > 0}
}

// claim makes the cluster of job the owner of an empty destination, and otherwise checks that it is.
func (d *Destination) claim(ctx context.Context, job *Job) error {
	if err := d.Tree.CheckRoot(ctx); errors.Is(err, objectstore.ErrRootIsObject) {
		return newArgumentError("%v", err)
	} else if err != nil {
		return err
	}
	names, err := d.Tree.ListEntries(ctx, "")
	if err == nil && len(names) == 0 {
		if err = d.Tree.CreateDirectory(""); err == nil {
			err = d.writeOwner(ctx, job.getOwner())
		}
	}
	if err == nil {
		err = d.checkOwner(ctx, job)
	}
	if errors.Is(err, errNoOwner) && len(names) > 0 {
		return newArgumentError("the destination has %q, and is not that of a continuous backup; choose an empty one", names[0])
	} else if err != nil {
		return err
	}
	return d.Tree.CreateDirectory(segmentDirectory)
}

// writeOwner keeps an existing file.
func (d *Destination) writeOwner(ctx context.Context, content owner) error {
	err := d.Tree.CreateFile(ctx, ownerName, func(output io.Writer) error { return json.NewEncoder(output).Encode(content) })
	if errors.Is(err, objectstore.ErrReplaced) {
		return nil
	}
	return err
}

// readOwner derives a missing file from the last segment. It is the oldest object, so a lifecycle rule expires it first.
func (d *Destination) readOwner(ctx context.Context) (content owner, isMissing bool, _ error) {
	file, err := d.Tree.OpenFile(ctx, ownerName)
	if err == nil {
		if err = errors.Join(json.NewDecoder(file).Decode(&content), file.Close()); err != nil {
			err = fmt.Errorf("read %s: %w", ownerName, err)
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return content, false, err
	}
	c, err := d.openCatalog(ctx)
	if err != nil {
		return content, true, err
	}
	last, err := c.findLastIntactPoint(ctx, c.lastNumber)
	if last == nil {
		return content, true, cmp.Or(err, errNoOwner)
	}
	return owner{Instance: last.Header.Instance, LegacyID: last.Header.LegacyID, IsEncrypted: last.isEncrypted}, true, nil
}

// checkOwner fails unless job may write to the destination. If it may, a missing file ownerName is written again.
func (d *Destination) checkOwner(ctx context.Context, job *Job) error {
	actual, isMissing, err := d.readOwner(ctx)
	switch expected := job.getOwner(); {
	case err != nil:
		return err
	case actual.Instance != expected.Instance || actual.LegacyID != expected.LegacyID:
		return newArgumentError("the destination has the continuous backup of another cluster; choose an empty one, also after a restore")
	case actual.IsEncrypted && !expected.IsEncrypted:
		return newArgumentError("the continuous backup in the destination is encrypted; give --recipient, or choose another destination")
	case isMissing:
		return d.writeOwner(ctx, actual)
	}
	return nil
}
