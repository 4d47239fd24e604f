package freight

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/galloway-freight/fencetx"
)

// adjustInventory applies signed changes in order, and records its answer under the request's ID in the same round.
func adjustInventory(ctx context.Context, tx *fencetx.Tx, request inventoryRequest) (recordCount, error) {
	if err := cmp.Or(checkInventoryRight(ctx), request.validateAdjustment()); err != nil {
		return 0, err
	}
	id := newRequestID(adjustmentPrefix+request.id, appendItems(nil, request.items))
	operations := appendItemOperations(nil, request.items, operationAdjust)

	outcomes, err := executeWithID(ctx, tx, operations, &id, nil)
	return recordCount(len(request.items)), id.finishRequest("id", request.id, interpretChanges(operations, outcomes, err))
}

// interpretChanges is interpretOutcomes for an adjustment. err is the error of a failed call.
func interpretChanges(operations []operation, outcomes []outcome, err error) error {
	for _, result := range outcomes {
		op := &operations[result.index]
		switch {
		case result.isUnknownRecord():
			return newUnknownRecordError(fmt.Sprintf("changes[%d]", op.entryIndex), "id", op.key, result.status)
		case err != nil || result.status != outcomeRefused:
			// As for a booking, a failed call may be the one that would have found the ID.
		case op.number > 0:
			err = newOverflowError(op.key, op.number)
		default:
			err = newShortageError(op.key, uint64(-op.number))
		}
	}
	return err
}

func (r *inventoryRequest) validateAdjustment() error {
	if err := validateName("id", r.id); err != nil {
		return err
	}
	if err := validateLength("changes", len(r.items), 1, MaxRecords); err != nil {
		return err
	}
	return validateItems("changes", r.items, -math.MaxInt64)
}

// loadInventory creates the records that are absent, and returns their number.
func loadInventory(ctx context.Context, tx *fencetx.Tx, request inventoryRequest) (recordCount, error) {
	if err := cmp.Or(checkInventoryRight(ctx), validateItems("items", request.items, 0)); err != nil {
		return 0, err
	}
	operations := appendItemOperations(make([]operation, 0, len(request.items)), request.items, operationCreate)
	existing, err := executeOperations(ctx, tx, operations)
	if len(existing) > 0 && existing[0].status == outcomeUnknownSite {
		index := existing[0].index
		return 0, newUnknownRecordError(fmt.Sprintf("items[%d]", index), "id", operations[index].key, outcomeUnknownSite)
	}
	return recordCount(len(operations) - len(existing)), err
}

// appendItemOperations appends an operation of counterKind for each voyage and account. A berth can only
// be created, which an adjustment with a negative quantity does not do.
func appendItemOperations(operations []operation, items []Item, counterKind operationKind) []operation {
	for index, item := range items {
		op := operation{kind: counterKind, entryIndex: int32(index), number: item.Quantity,
			key: fencetx.Key{Site: item.Site, Name: kindPrefixes[item.Kind] + item.ID}}
		switch {
		case item.Kind != KindBerth:
		case counterKind == operationAdjust && item.Quantity < 0:
			op.kind = operationCheck
		default:
			op.kind = operationCreate
		}
		operations = append(operations, op)
	}
	return operations
}
