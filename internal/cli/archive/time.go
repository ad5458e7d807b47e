package archive

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	agePattern = regexp.MustCompile(`^(\d{1,5}(?:\.\d+)?) ?(seconds?|secs?|s|minutes?|mins?|m|hours?|h|days?|d|weeks?|w)[ ,]*`)
	ageUnits   = map[byte]time.Duration{'s': time.Second, 'm': time.Minute, 'h': time.Hour, 'd': 24 * time.Hour, 'w': 7 * 24 * time.Hour}
	// The groups are the date, the clock time and the zone.
	timePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:[T ](\d\d?:\d\d(?::\d\d(?:[.,]\d+)?)?))? ?(.*)$`)
	// Go prints a zone's abbreviation after its offset.
	offsetPattern = regexp.MustCompile(`^(?:(?:UTC|GMT)? ?([+-])([01]\d|2[0-3])(?::?([0-5]\d))?(?: [A-Z]+)?|Z|UTC|GMT)$`)
	unixPattern   = regexp.MustCompile(`^@\d{1,11}$`)
)

// TimeExamples shows the main forms of ParseTime.
const TimeExamples = `"2027-03-14T09:26:00Z", "2027-03-14 10:26 +01:00" or "90m ago"`

// maxAge keeps a sum of durations from overflowing.
const maxAge = 100 * 365 * 24 * time.Hour

// ParseDuration accepts sums such as "7d", "1h30m" and "2 days".
func ParseDuration(text string) (total time.Duration, _ error) {
	for rest := strings.TrimSpace(text); ; {
		match := agePattern.FindStringSubmatch(rest)
		if match == nil {
			return 0, fmt.Errorf(`%q is not a duration such as "90m", "36h" or "7d"`, text)
		}
		count, _ := strconv.ParseFloat(match[1], 64) // The pattern has checked it.
		total = min(maxAge, total+time.Duration(min(count*float64(ageUnits[match[2][0]]), float64(maxAge))))
		if rest = rest[len(match[0]):]; rest == "" {
			return total, nil
		}
	}
}

// ParseTime accepts a date and time with a zone, an age before now, or "@" and Unix seconds. A time without a numeric
// zone or UTC is refused: a wrong guess would move an undo or a restore by hours.
func ParseTime(text string, now time.Time) (time.Time, error) {
	trimmed := strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), " ")
	if age, err := ParseDuration(strings.TrimPrefix(strings.TrimSuffix(trimmed, " ago"), "-")); err == nil {
		return now.Add(-age), nil
	}
	if strings.EqualFold(trimmed, "now") {
		return now, nil
	}
	if unixPattern.MatchString(trimmed) {
		seconds, err := strconv.ParseInt(trimmed[1:], 10, 64)
		return time.Unix(seconds, 0), err
	}
	// These are the forms of date(1), of "date -R" and of HTTP.
	for _, layout := range []string{"Mon Jan 2 15:04:05 UTC 2006", "Mon, 2 Jan 2006 15:04:05 -0700", "Mon, 2 Jan 2006 15:04:05 GMT"} {
		if instant, err := time.Parse(layout, trimmed); err == nil {
			return instant, nil
		}
	}
	match := timePattern.FindStringSubmatch(strings.ToUpper(trimmed))
	if match == nil {
		return time.Time{}, fmt.Errorf("%q is not a time such as %s", text, TimeExamples)
	}
	clock := match[2]
	switch strings.Count(clock, ":") {
	case 0:
		clock = "00:00:00"
	case 1:
		clock += ":00"
	}
	instant, err := time.Parse(time.DateTime, match[1]+" "+clock)
	if err != nil {
		return time.Time{}, fmt.Errorf("%q is not a valid time: %w", text, err)
	}
	zone := offsetPattern.FindStringSubmatch(match[3])
	if zone == nil || match[2] == "" {
		const layout = "2006-01-02T15:04:05.999Z07:00"
		local, _ := time.ParseInLocation(time.DateTime, match[1]+" "+clock, now.Location()) // It was parsed above.
		return time.Time{}, fmt.Errorf("%q is ambiguous, because it lacks a time of day, or Z or an offset as its zone: write %s for UTC, or %s for this machine's zone",
			text, instant.Format(layout), local.Format(strings.Replace(layout, "Z", "-", 1)))
	}
	offset, _ := time.ParseDuration(zone[1] + "0" + zone[2] + "h0" + zone[3] + "m") // The pattern has checked it.
	return instant.Add(-offset), nil
}
