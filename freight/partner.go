package freight

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/txerror"
)

// Invariant: a booking belongs to the partners that have the account of its current payment. Procedures check that, not
// the service, so the rule holds on every interface, and in an application's own transactions.

// AccountAttribute is the key of the attribute that makes a token a partner's. Each value is SITE:ACCOUNT.
const AccountAttribute = "account"

// HiddenBookingID stands in a partner's quote for the ID of another's booking. The window is taken.
const HiddenBookingID = "(hidden)"

// errIDMoved matches fencetx.ErrIDExpired. ErrIDReused would tell a partner that its request has not committed.
var errIDMoved = txerror.Convert(fencetx.NewIDExpiredError(""))

// ErrNotPermitted is a partner's request that pays from or reads another account, or that changes the inventory.
var ErrNotPermitted = &fencetx.Error{Code: fencetx.CodePermissionDenied, Reason: "partner_not_permitted", Message: "not permitted to a partner"}

// ownerDigestBytes of the digest of the paying account remain in a tombstone.
const ownerDigestBytes = 8

// partner has the values of a caller's AccountAttribute. It is empty for a caller without restrictions.
type partner []string

func getPartner(ctx context.Context) partner {
	return fencetx.GetCaller(ctx).Attributes[AccountAttribute]
}

func checkAccountAttribute(value string) error {
	site, account, hasSeparator := strings.Cut(value, ":")
	if !hasSeparator || site != strings.TrimSpace(site) {
		return newInvalidError("expected SITE:ACCOUNT")
	}
	return validateRecord(site, "account", account)
}

// hasAccount requires the spelling under which the account is stored. A malformed value matches no account.
func (p partner) hasAccount(site, account string) bool {
	return site != "" && slices.ContainsFunc(p, func(value string) bool {
		ownSite, ownAccount, _ := strings.Cut(value, ":")
		return ownSite == site && (ownAccount == account || NormalizeID(ownAccount) == account)
	})
}

// listAccounts returns each spelling of each account once.
func (p partner) listAccounts() (accounts []Record) {
	for _, value := range p {
		site, account, _ := strings.Cut(value, ":")
		for _, spelling := range [...]string{NormalizeID(account), account} {
			if record := (Record{Site: site, ID: spelling}); spelling != "" && !slices.Contains(accounts, record) {
				accounts = append(accounts, record)
			}
		}
	}
	return accounts
}

func computeOwnerDigest(account Record) string {
	digest := sha256.Sum256(appendString(appendString(nil, account.Site), account.ID))
	return string(digest[:ownerDigestBytes])
}

// maySee reports whether stored is the partner's own booking. A rejection and an early tombstone name no account.
func (p partner) maySee(stored *StoredBooking) bool {
	if len(p) == 0 {
		return true
	}
	if stored.IsArchived {
		return slices.ContainsFunc(p.listAccounts(), func(account Record) bool { return computeOwnerDigest(account) == stored.ownerDigest })
	}
	return p.hasAccount(stored.Booking.Payment.Site, stored.Booking.Payment.Account)
}

// checkAccount refuses a partner any account but its own. field is the request's field that names the account.
func checkAccount(ctx context.Context, field, site, account string) error {
	if p := getPartner(ctx); len(p) > 0 && !p.hasAccount(site, account) {
		return newError(ErrNotPermitted, "%s must name an account of partner %q, not account %q at site %q", field, fencetx.GetCaller(ctx).Name, account, site)
	}
	return nil
}

// checkPayer refuses a partner's booking that does not pay from its own account.
func checkPayer(ctx context.Context, booking *Booking) error {
	return checkAccount(ctx, "payment", booking.Payment.Site, booking.Payment.Account)
}

func checkAccounts(ctx context.Context, accounts []Record) error {
	for _, account := range accounts {
		if err := checkAccount(ctx, "accounts", account.Site, account.ID); err != nil {
			return err
		}
	}
	return nil
}

func checkInventoryRight(ctx context.Context) error {
	if len(getPartner(ctx)) > 0 {
		return newError(ErrNotPermitted, "partner %q may not change the inventory", fencetx.GetCaller(ctx).Name)
	}
	return nil
}

// checkOwner returns for another partner's booking the error of an ID without a record.
func checkOwner(ctx context.Context, tx *fencetx.Tx, stored *StoredBooking) error {
	if getPartner(ctx).maySee(stored) {
		return nil
	}
	if stored.hasUnknownOwner() {
		return fencetx.NewIDExpiredError(stored.Booking.ID)
	}
	auditForeignBooking(ctx, "change", stored)
	return newAbsenceError(ctx, tx, stored.Booking.ID)
}

// hasUnknownOwner reports a tombstone from before partners. "Not found" could be a wrong answer for its owner.
func (s *StoredBooking) hasUnknownOwner() bool { return s.IsArchived && s.ownerDigest == "" }

func auditForeignBooking(ctx context.Context, verb string, stored *StoredBooking) {
	if stored.Status != StatusAbsent {
		fencetx.AuditRefusal(ctx, "freight."+verb, fmt.Sprintf("booking %q belongs to another account", stored.Booking.ID))
	}
}

// hideForeignRecords makes the record of each booking that the caller may not see absent.
func hideForeignRecords(ctx context.Context, bookingIDs []string, records []outcome) error {
	p := getPartner(ctx)
	if len(p) == 0 {
		return nil
	}
	for index, record := range records {
		if record.status == outcomeAbsent {
			continue
		}
		stored, err := decodeBookingRecord(bookingIDs[index], record.data)
		switch {
		case err != nil:
			return err
		case stored.hasUnknownOwner():
			records[index] = outcome{data: expiredRecord}
		case !p.maySee(&stored):
			auditForeignBooking(ctx, "read", &stored)
			records[index] = outcome{status: outcomeAbsent}
		}
	}
	return nil
}

// hideForeignHolders replaces each ID of another partner's booking in holders. That costs a partner's quote a second round.
func hideForeignHolders(ctx context.Context, tx *fencetx.Tx, holders []string) error {
	p := getPartner(ctx)
	if len(p) == 0 {
		return nil
	}
	bookingIDs := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(holders))), func(holder string) bool { return holder == "" })
	isOwn := map[string]bool{"": true}
	// The records of one shard fit its reply.
	for chunk := range slices.Chunk(bookingIDs, MaxListedBookings) {
		records, err := readValues(ctx, tx, planBookingReads(chunk))
		if err != nil {
			return err
		}
		for index, record := range records {
			stored, err := decodeBookingRecord(chunk[index], record.data)
			isOwn[chunk[index]] = err == nil && p.maySee(&stored)
		}
	}
	for index, holder := range holders {
		if !isOwn[holder] {
			holders[index] = HiddenBookingID
		}
	}
	return nil
}

// newChangeFilter shows a partner the changes after which it pays for the booking.
func newChangeFilter(caller fencetx.Caller) func(string, *changeEvent) bool {
	p := partner(caller.Attributes[AccountAttribute])
	if len(p) == 0 {
		return nil
	}
	return func(_ string, event *changeEvent) bool { return p.maySee(&event.stored) }
}
