package fanout

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/invariant"
)

// maxStepBytes bounds the JSON of a step. It is 2 KiB for each of topology.MaxGroupCount groups.
const maxStepBytes = 128 << 20

// encodedAnswer is a recovery.Answer with the text of its error.
type encodedAnswer struct {
	Report recovery.Report `json:",omitzero"`
	Err    string          `json:",omitzero"`
}

// EncodeStep returns step as compressed JSON.
func EncodeStep(step recovery.Step) []byte { return encodeValue(step) }

// DecodeStep is the inverse of EncodeStep.
func DecodeStep(data []byte) (step recovery.Step, err error) {
	err = json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(data)), maxStepBytes)).Decode(&step)
	return step, err
}

// EncodeAnswers returns answers as compressed JSON.
func EncodeAnswers(answers []recovery.Answer) []byte {
	return encodeValue(container.ConvertSlice(answers, func(answer recovery.Answer) encodedAnswer {
		if answer.Err != nil {
			return encodedAnswer{Err: answer.Err.Error()}
		}
		return encodedAnswer{Report: answer.Report}
	}))
}

// DecodeAnswers is the inverse of EncodeAnswers. It fails unless data has expectedCount answers.
func DecodeAnswers(data []byte, expectedCount int) ([]recovery.Answer, error) {
	var answers []encodedAnswer
	if err := json.NewDecoder(flate.NewReader(bytes.NewReader(data))).Decode(&answers); err != nil {
		return nil, err
	}
	if len(answers) != expectedCount {
		return nil, fmt.Errorf("the response has %d answers, expected %d", len(answers), expectedCount)
	}
	return container.ConvertSlice(answers, func(answer encodedAnswer) recovery.Answer {
		if answer.Err != "" {
			return recovery.Answer{Err: errors.New(answer.Err)}
		}
		return recovery.Answer{Report: answer.Report}
	}), nil
}

func encodeValue(value any) []byte {
	var output bytes.Buffer
	compressor, _ := flate.NewWriter(&output, flate.BestSpeed) // The level is valid.
	err := errors.Join(json.NewEncoder(compressor).Encode(value), compressor.Close())
	invariant.Check(err == nil, "a step and its answers have a JSON encoding")
	return output.Bytes()
}
