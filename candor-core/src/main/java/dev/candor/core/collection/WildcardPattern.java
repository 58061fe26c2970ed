package dev.candor.core.collection;

import dev.candor.client.Keys;
import java.util.ArrayList;
import java.util.List;

/** A pattern over normalized keys, in which {@code *} is one non-empty segment. */
public record WildcardPattern(String text) {
  public boolean matches(String key) {
    int offset = 0;
    for (int index = 0; index < text.length(); index++) {
      int start = offset;
      if (text.charAt(index) == '*') {
        int slashOffset = key.indexOf('/', offset);
        offset = slashOffset < 0 ? key.length() : slashOffset;
      } else if (offset < key.length() && key.charAt(offset) == text.charAt(index)) {
        offset++;
      }
      if (offset == start) {
        return false;
      }
    }
    return offset == key.length() && !Keys.isReserved(key);
  }

  /** Returns the text with which every matching key starts. */
  public String getPrefix() {
    int index = text.indexOf('*');
    return index < 0 ? text : text.substring(0, index);
  }

  /** Returns whether a key can match both patterns. */
  public boolean overlaps(WildcardPattern other) {
    String[] segments = text.split("/", -1);
    String[] otherSegments = other.text.split("/", -1);
    boolean isCompatible = segments.length == otherSegments.length;
    for (int index = 0; isCompatible && index < segments.length; index++) {
      isCompatible =
          segments[index].equals(otherSegments[index])
              || segments[index].equals("*")
              || otherSegments[index].equals("*");
    }
    return isCompatible;
  }

  /** Returns the segments of a matching {@code key} at the wildcards. */
  List<String> extractSegments(String key) {
    String[] segments = text.split("/", -1);
    String[] keySegments = key.split("/", -1);
    List<String> extracted = new ArrayList<>();
    for (int index = 0; index < segments.length; index++) {
      if (segments[index].equals("*")) {
        extracted.add(keySegments[index]);
      }
    }
    return extracted;
  }

  /** Returns the text with {@code segments} in place of the wildcards. */
  public String formatKey(List<String> segments) {
    String[] literals = text.split("\\*", -1);
    StringBuilder key = new StringBuilder(literals[0]);
    for (int index = 0; index < segments.size(); index++) {
      key.append(segments.get(index)).append(literals[index + 1]);
    }
    return key.toString();
  }
}
