package archive

import (
	"testing"
	"time"
)

func TestParseTime(t *testing.T) {
	expected := time.Date(2027, 3, 14, 9, 26, 0, 0, time.UTC)
	now := expected.Add(36 * time.Hour).In(time.FixedZone("CET", 3600))
	for _, text := range []string{
		"2027-03-14T09:26:00Z", "2027-03-14t09:26:00z", "2027-03-14T09:26:00.000Z", "2027-03-14T09:26Z", " 2027-03-14 9:26 UTC\r\n", "2027-03-14 09:26:00 GMT",
		"2027-03-14T10:26:00+01:00", "2027-03-14 10:26 +0100", "2027-03-14 10:26+01", "2027-03-14 10:26 UTC+01:00", "2027-03-14 10:26:00,000000000+01:00",
		"2027-03-14 10:26:00 +0100 CET", "2027-03-14T05:56:00-03:30", "2027-03-14\u00a009:26\u202fUTC", FormatTime(expected),
		"Sun Mar 14 09:26:00 UTC 2027", "Sun, 14 Mar 2027 10:26:00 +0100", "Sun, 14 Mar 2027 09:26:00 GMT", "@1805016360",
		"36h", "-36h", "36h ago", "1.5d", "1d12h", "1 day, 12 hours ago", "2160 minutes ago",
	} {
		if actual, err := ParseTime(text, now); err != nil || !actual.Equal(expected) {
			t.Errorf("%q: expected %v, got %v and error %v", text, expected, actual, err)
		}
	}
	for message, texts := range map[string][]string{
		"write 2027-03-14T09:26:00Z for UTC, or 2027-03-14T09:26:00+01:00": {"2027-03-14T09:26:00", "2027-03-14 09:26", "2027-03-14 09:26 IST", "2027-03-14 09:26 +24:00"},
		"is ambiguous":        {"2027-03-14", "2027-03-14Z", "2027-03-14 09:26 PM UTC"},
		"is not a valid time": {"2027-02-30T09:26:00Z", "2027-03-14T25:00Z"},
		"is not a time":       {"", "09:26", "03/04/2027 09:26Z", "yesterday", "1805016360", "36", "1M", "1 month ago", "5ms", "@1805016360000"},
	} {
		for _, text := range texts {
			_, err := ParseTime(text, now)
			requireError(t, err, message)
		}
	}
}
