package acl

import (
	"slices"
	"strconv"
	"strings"
)

var tagNames = []string{Owner: "user", NamedUser: "user", OwningGroup: "group", NamedGroup: "group", Mask: "mask", Other: "other"}

// permissionLetters starts with the letter of the highest bit.
const permissionLetters = "rwx"

// String returns a text such as "r-x".
func (p Permissions) String() string {
	letters := []byte(permissionLetters)
	for index := range letters {
		if p&(Read>>index) == 0 {
			letters[index] = '-'
		}
	}
	return string(letters)
}

// String returns a text such as "user:5003:r-x".
func (e Entry) String() string {
	name, qualifier := strconv.Itoa(int(e.Tag)), ""
	if e.Tag <= Other {
		name = tagNames[e.Tag]
	}
	if e.Tag.IsNamed() {
		qualifier = formatID(e.ID)
	}
	return name + ":" + qualifier + ":" + e.Permissions.String()
}

// String returns the entries separated by commas, which Parse and setfacl --set accept.
func (a ACL) String() string {
	texts := make([]string, len(a))
	for index, entry := range a {
		texts[index] = entry.String()
	}
	return strings.Join(texts, ",")
}

// Parse converts the short text form of acl(5) with numeric IDs, such as "u::rw,u:5003:r,g::-,m::r,o::-".
func Parse(text string) (ACL, error) {
	if text == "" {
		return nil, nil
	}
	var parsed ACL
	for entryText := range strings.SplitSeq(text, ",") {
		entry, isValid := parseEntry(entryText)
		if !isValid {
			return nil, newInvalidError("entry %q is not TAG:[NUMERIC ID]:PERMISSIONS", entryText)
		}
		parsed = append(parsed, entry)
	}
	return parsed.Normalize()
}

func parseEntry(text string) (entry Entry, isValid bool) {
	fields := strings.Split(text, ":")
	tagIndex := slices.IndexFunc(tagNames, func(name string) bool { return fields[0] == name || fields[0] == name[:1] })
	if len(fields) != 3 || tagIndex < 0 {
		return entry, false
	}
	entry.Tag = Tag(tagIndex)
	for _, letter := range strings.ReplaceAll(fields[2], "-", "") {
		index := strings.IndexRune(permissionLetters, letter)
		if index < 0 {
			return entry, false
		}
		entry.Permissions |= Read >> index
	}
	if fields[1] == "" {
		return entry, true
	}
	entry.Tag++ // NamedUser follows Owner, and NamedGroup follows OwningGroup.
	entry.ID, isValid = parseID(fields[1])
	return entry, isValid && entry.Tag.IsNamed()
}

func formatID(id uint32) string { return strconv.FormatUint(uint64(id), 10) }

func parseID(text string) (id uint32, isValid bool) {
	parsed, err := strconv.ParseUint(text, 10, 32)
	return uint32(parsed), err == nil
}
