package attributes

import (
	"fmt"
	"time"
)

// FormatTime returns the text that stores a typed time: UTC with nine fractional digits, so that text order is time order.
func FormatTime(instant time.Time) (string, error) {
	if instant = instant.UTC(); instant.Year() < 1 || instant.Year() > 9999 {
		return "", fmt.Errorf("time %s is in the year %d, expected 1 to 9999", instant, instant.Year())
	}
	return instant.Format("2006-01-02T15:04:05.000000000Z"), nil
}

// ParseTime parses an ISO 8601 date, optionally with a time and a UTC offset, without allocating. A date is
// its midnight, and a time without an offset is UTC. The standard library needs one layout per form.
func ParseTime(text []byte) (instant time.Time, isTime bool) {
	if !MayBeTime(text) {
		return time.Time{}, false
	}
	scanner := timeScanner{remaining: text}
	instant = scanner.readDate()
	if !scanner.hasFailed && (scanner.skipByte('T') || scanner.skipByte(' ') || scanner.skipByte('t')) {
		timeOfDay := scanner.readClock()
		instant = instant.Add(timeOfDay - scanner.readOffset())
	}
	return instant, !scanner.hasFailed && len(scanner.remaining) == 0
}

// MayBeTime is false for most texts that ParseTime rejects, and is cheap enough to be inlined.
func MayBeTime(text []byte) bool { return len(text) >= len("20060102") && isDigit(text[0]) }

// ParseTime returns the instant of a string that holds a time.
func (v Value) ParseTime() (instant time.Time, isTime bool) {
	if v.Kind != KindString {
		return time.Time{}, false
	}
	return ParseTime(v.payload)
}

type timeScanner struct {
	remaining []byte
	hasFailed bool
}

func isDigit(character byte) bool { return character-'0' <= 9 }

func (s *timeScanner) isAtDigit() bool { return len(s.remaining) > 0 && isDigit(s.remaining[0]) }

func (s *timeScanner) skipByte(character byte) bool {
	if len(s.remaining) == 0 || s.remaining[0] != character {
		return false
	}
	s.remaining = s.remaining[1:]
	return true
}

func (s *timeScanner) require(condition bool) { s.hasFailed = s.hasFailed || !condition }

func (s *timeScanner) readInteger(digitCount, minimum, maximum int) (value int) {
	if len(s.remaining) < digitCount {
		s.hasFailed = true
		return minimum
	}
	for _, character := range s.remaining[:digitCount] {
		s.require(isDigit(character))
		value = 10*value + int(character-'0')
	}
	s.remaining = s.remaining[digitCount:]
	s.require(minimum <= value && value <= maximum)
	return value
}

// readDate reads 2024-03-01, 20240301, the week date 2024-W09-5 or 2024W095, or the ordinal date 2024-061.
func (s *timeScanner) readDate() time.Time {
	year := s.readInteger(4, 1, 9999)
	isExtended := s.skipByte('-')
	if s.skipByte('W') {
		week := s.readInteger(2, 1, 53)
		s.require(s.skipByte('-') == isExtended)
		// January 4 is always in week 1.
		reference := time.Date(year, time.January, 4, 0, 0, 0, 0, time.UTC)
		date := reference.AddDate(0, 0, 7*(week-1)+s.readInteger(1, 1, 7)-1-int(reference.Weekday()+6)%7)
		weekYear, _ := date.ISOWeek()
		s.require(weekYear == year)
		return date
	}
	if isExtended && len(s.remaining) > 2 && isDigit(s.remaining[2]) {
		date := time.Date(year, time.January, s.readInteger(3, 1, 366), 0, 0, 0, 0, time.UTC)
		s.require(date.Year() == year)
		return date
	}
	month := s.readInteger(2, 1, 12)
	s.require(s.skipByte('-') == isExtended)
	day := s.readInteger(2, 1, 31)
	date := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	s.require(day <= 28 || date.Day() == day)
	return date
}

// readClock reads hh, hh:mm or hh:mm:ss, with or without colons, and a decimal fraction of the last unit.
// 24:00 is the next midnight, and a leap second is the next second.
func (s *timeScanner) readClock() time.Duration {
	clock, unit := time.Duration(s.readInteger(2, 0, 24))*time.Hour, time.Hour
	for _, maximum := range [...]int{59, 60} {
		if !s.skipByte(':') && !s.isAtDigit() {
			break
		}
		unit /= 60
		clock += time.Duration(s.readInteger(2, 0, maximum)) * unit
	}
	if s.skipByte('.') || s.skipByte(',') {
		for s.require(s.isAtDigit()); s.isAtDigit(); s.remaining = s.remaining[1:] {
			unit /= 10
			clock += time.Duration(s.remaining[0]-'0') * unit
		}
	}
	s.require(clock < 24*time.Hour+time.Second)
	return clock
}

func (s *timeScanner) readOffset() time.Duration {
	hasSpace := s.skipByte(' ')
	switch {
	case s.skipByte('+'):
		return s.readClock()
	case s.skipByte('-'):
		return -s.readClock()
	default:
		s.require(s.skipByte('Z') || s.skipByte('z') || !hasSpace)
		return 0
	}
}
