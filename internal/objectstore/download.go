package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/minio/minio-go/v7"
)

// maxEmptyResponses bounds the consecutive responses that fail before their first byte.
const maxEmptyResponses = 3

// Object is one version of an object. A read continues in a new request if its connection fails. It fails with ErrReplaced
// if another version has replaced this one by then. Only the end of the object gives io.EOF.
type Object struct {
	// Version is the entity tag.
	Version string

	ctx    context.Context
	bucket *Bucket
	key    string
	// size is negative if the server has not reported it.
	size, offset int64
	// body is nil, or has the content from offset on.
	body io.ReadCloser
}

// OpenObject returns the current version of the object key, and starts no download. The caller closes it.
func (b *Bucket) OpenObject(ctx context.Context, key string) (*Object, error) {
	info, err := b.client.StatObject(ctx, b.name, key, minio.StatObjectOptions{})
	if err != nil {
		return nil, b.wrapError("open", key, err)
	}
	return &Object{Version: info.ETag, ctx: ctx, bucket: b, key: key, size: info.Size}, nil
}

// startDownload is OpenObject with one request fewer, for an object that is read at once.
func (b *Bucket) startDownload(ctx context.Context, key string) (io.ReadCloser, error) {
	body, info, _, err := b.client.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.wrapError("open", key, err)
	}
	return &Object{Version: info.ETag, ctx: ctx, bucket: b, key: key, size: info.Size, body: body}, nil
}

func (o *Object) Read(data []byte) (int, error) {
	for attempt := 1; o.offset != o.size; attempt++ {
		if err := o.openBody(); err != nil {
			return 0, o.bucket.wrapError("read", o.key, err)
		}
		count, err := o.body.Read(data)
		if o.offset += int64(count); err == nil || err == io.EOF && o.offset >= o.size {
			return count, err
		}
		if o.closeBody(); count > 0 {
			return count, nil
		} else if attempt == maxEmptyResponses || o.ctx.Err() != nil {
			return 0, o.bucket.wrapError("read", o.key, err)
		}
	}
	return 0, io.EOF
}

func (o *Object) openBody() error {
	if o.body != nil {
		return nil
	}
	var options minio.GetObjectOptions
	expectedRange := ""
	if o.offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", o.offset))
		expectedRange = fmt.Sprintf("bytes %d-", o.offset)
	}
	body, info, header, err := o.bucket.client.GetObject(o.ctx, o.bucket.name, o.key, options)
	switch {
	case err != nil:
		return err
	case info.ETag != o.Version:
		err = ErrReplaced
	case !strings.HasPrefix(header.Get("Content-Range"), expectedRange):
		err = fmt.Errorf("the server does not continue the download at byte %d", o.offset)
	default:
		o.body = body
		return nil
	}
	return errors.Join(err, body.Close())
}

func (o *Object) closeBody() {
	if o.body != nil {
		_ = o.body.Close() // It only releases the connection.
		o.body = nil
	}
}

// Seek supports only io.SeekStart.
func (o *Object) Seek(offset int64, whence int) (int64, error) {
	if whence != io.SeekStart || offset < 0 {
		return 0, fmt.Errorf("seek in an object with offset %d and whence %d: %w", offset, whence, errors.ErrUnsupported)
	}
	o.closeBody()
	o.offset = offset
	return offset, nil
}

// Close never fails.
func (o *Object) Close() error {
	o.closeBody()
	return nil
}
