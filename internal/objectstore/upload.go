package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// S3 allows 10,000 parts, so their size doubles after each partsPerDoubling. That admits objects of 8 TB.
	firstPartBytes   = 8 << 20
	partsPerDoubling = 1000
	abortTimeout     = 10 * time.Second
)

// ErrReplaced means that the object did not have the expected version at the end of an upload, or during a download.
var ErrReplaced = errors.New("another writer has changed the object")

// WriteObject stores what write writes as the object key. After write, getExpectedVersion returns the Version that the
// object must then have, or "" if it must be absent. If either function fails, the object is unchanged.
func (b *Bucket) WriteObject(ctx context.Context, key string, write func(io.Writer) error, getExpectedVersion func() (string, error)) (err error) {
	u := &upload{Bucket: b, key: key}
	defer func() {
		if err != nil {
			err = errors.Join(err, u.abortParts(ctx))
		}
	}()
	if err := write(writerFunc(func(data []byte) (int, error) { return len(data), u.appendData(ctx, data) })); err != nil {
		return err
	}
	version, err := getExpectedVersion()
	if err != nil {
		return err
	}
	var options minio.PutObjectOptions
	if version == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(version)
	}
	err = u.commitObject(ctx, options)
	if code := minio.ToErrorResponse(err).Code; code == minio.PreconditionFailed || code == "ConditionalRequestConflict" {
		err = ErrReplaced
	}
	return b.wrapError("write", key, err)
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// upload becomes a multipart upload once its buffer is full.
type upload struct {
	*Bucket
	key, id string
	buffer  []byte
	parts   []minio.CompletePart
}

func (u *upload) appendData(ctx context.Context, data []byte) error {
	if len(u.buffer) >= firstPartBytes<<(len(u.parts)/partsPerDoubling) {
		if err := u.sendPart(ctx); err != nil {
			return u.wrapError("write", u.key, err)
		}
	}
	u.buffer = append(u.buffer, data...)
	return nil
}

// getChecksum returns the Content-MD5 with which the server detects a damaged request.
func (u *upload) getChecksum() string {
	sum := md5.Sum(u.buffer)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func (u *upload) sendPart(ctx context.Context) (err error) {
	if u.id == "" {
		if u.id, err = u.client.NewMultipartUpload(ctx, u.name, u.key, minio.PutObjectOptions{}); err != nil {
			return err
		}
	}
	number := len(u.parts) + 1
	part, err := u.client.PutObjectPart(ctx, u.name, u.key, u.id, number, bytes.NewReader(u.buffer), int64(len(u.buffer)),
		minio.PutObjectPartOptions{Md5Base64: u.getChecksum()})
	if err == nil {
		u.buffer, u.parts = u.buffer[:0], append(u.parts, minio.CompletePart{PartNumber: number, ETag: part.ETag})
	}
	return err
}

func (u *upload) commitObject(ctx context.Context, options minio.PutObjectOptions) (err error) {
	if u.id == "" {
		_, err = u.client.PutObject(ctx, u.name, u.key, bytes.NewReader(u.buffer), int64(len(u.buffer)), u.getChecksum(), "", options)
	} else if err = u.sendPart(ctx); err == nil {
		_, err = u.client.CompleteMultipartUpload(ctx, u.name, u.key, u.id, u.parts, options)
	}
	return err
}

// abortParts also runs after the end of ctx, because a store keeps the parts of an unfinished upload.
func (u *upload) abortParts(ctx context.Context) error {
	if u.id == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	return u.wrapError("abort the upload of", u.key, u.client.AbortMultipartUpload(ctx, u.name, u.key, u.id))
}
