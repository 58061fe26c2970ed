package dev.candor.cli.support;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Left-aligned columns for a terminal. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public TextTable(Object... headings) {
    widths = new int[headings.length];
    addRow(headings);
  }

  public void addRow(Object... cells) {
    List<String> row =
        Arrays.stream(cells).map(cell -> cell.toString().replaceAll("\\p{Cc}", "?")).toList();
    for (int column = 0; column < row.size(); column++) {
      widths[column] = Math.max(widths[column], row.get(column).length());
    }
    rows.add(row);
  }

  @Override
  public String toString() {
    return rows.stream().map(this::formatRow).collect(Collectors.joining("\n"));
  }

  private String formatRow(List<String> row) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < row.size(); column++) {
      line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
    }
    return line.toString().stripTrailing();
  }
}
