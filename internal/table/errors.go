package table

import (
	"errors"
	"fmt"
)

// Errors are sorted by what the caller does next. Each door turns them into statuses.
// Every one but ErrOutcomeUnknown also promises that this attempt will never land.
var (
	// ErrInvalid: the request is wrong; correct it.
	ErrInvalid = errors.New("invalid request")
	// ErrNotFound: create the table first.
	ErrNotFound = errors.New("no such table")
	// ErrExists: the table or column is there already, in another shape.
	ErrExists = errors.New("already exists in another shape")
	// ErrNameReused: an earlier write had this name and another body; choose a new name.
	ErrNameReused = errors.New("the write's name was already used for another body")
	// ErrSuperseded: another checkpoint landed first, so plan again from the new root; or a later
	// generation of a stream did.
	ErrSuperseded = errors.New("another checkpoint, or a later generation of the stream, landed first")
	// ErrConflict: a row that an update replaces has been changed or deleted; run the statement again.
	ErrConflict = errors.New("a row that this commit updates or deletes has been changed or deleted since it was read")
	// ErrExpired: retention has trimmed that version from the history; ask for a later one.
	ErrExpired = errors.New("the version has expired")
	// ErrNoRoom: the catalog takes no more tables, columns or tokens; an operator must make room.
	ErrNoRoom = errors.New("the catalog keeps the rest of its space for writes")
	// ErrBusy: the node is overloaded; wait, or try another.
	ErrBusy = errors.New("the node is overloaded")
	// ErrUnavailable: the node is draining or has no quorum; try another.
	ErrUnavailable = errors.New("the node is unavailable")
	// ErrOutcomeUnknown: the write may or may not land; send it again under the same name.
	ErrOutcomeUnknown = errors.New("the outcome is unknown")
)

// ErrStale means that a write or a change was made for a table that has been altered since.
// It will never land, but the same request may succeed if it is sent again.
var ErrStale = fmt.Errorf("%w for this request: the table was dropped, renamed or altered meanwhile", ErrUnavailable)

// AfterSubmitting sorts an error from a call that may have started a swap: one that does
// not promise "this attempt will never land" leaves the outcome unknown.
func AfterSubmitting(err error) error {
	for _, sorted := range []error{ErrOutcomeUnknown, ErrInvalid, ErrNotFound, ErrExists, ErrNameReused, ErrConflict, ErrExpired, ErrNoRoom, ErrBusy, ErrUnavailable} {
		if errors.Is(err, sorted) {
			return err
		}
	}
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
}

type invalidError string

func (e invalidError) Error() string { return string(e) }
func (invalidError) Unwrap() error   { return ErrInvalid }

// Invalidf returns an ErrInvalid whose text is meant for the person who sent the request.
func Invalidf(format string, args ...any) error { return invalidError(fmt.Sprintf(format, args...)) }

// ErrOldFormat means that a directory, catalog, bucket or backup is of a release from which there
// is no upgrade. Its text continues a sentence that names the thing.
var ErrOldFormat = errors.New("is in the stored format of an earlier release, and has been left as it was. " +
	"To move the data, run that release on it and save each table with `turntable read`. Then start this release " +
	"on an empty directory (or an empty catalog and bucket), and use `turntable create` and `turntable load`. " +
	"docs/reference/storage.md has the commands")
