package container

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/invariant"
)

func TestPoisonExposesStaleReferences(t *testing.T) {
	type pooled struct {
		name   string
		counts [2]int32
	}
	original := pooled{name: "kept", counts: [2]int32{1, 2}}
	for name, misuse := range map[string]func(*poisoner[pooled], *pooled){
		"second release": (*poisoner[pooled]).poisonValue,
		"write":          func(p *poisoner[pooled], value *pooled) { value.counts[1]++; p.restoreValue(value) },
	} {
		t.Run(name, func(t *testing.T) {
			p, value := &poisoner[pooled]{}, new(original)
			p.poisonValue(value)
			if value.name != "" || value.counts[1] >= 0 {
				t.Errorf("the pooled value reads %+v, expected the poison", *value)
			}
			p.restoreValue(value)
			if *value != original {
				t.Errorf("the restored value is %+v, expected %+v", *value, original)
			}
			p.poisonValue(value)
			defer func() {
				if _, isViolation := recover().(invariant.Violation); !isViolation {
					t.Error("the misuse was not detected")
				}
			}()
			misuse(p, value)
		})
	}
}
