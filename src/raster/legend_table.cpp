#include "raster/legend_table.h"

#include <fmt/ranges.h>
#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <numeric>
#include <span>

#include "base/text.h"
#include "base/valid_text.h"
#include "grid/reclass.h"

namespace patchcensus {
namespace {

using Columns = std::vector<size_t>;
constexpr size_t no_column = SIZE_MAX;
constexpr size_t longest_quotation = 60;

// As plain_title() gives them. Of the titles for names, an earlier one is preferred.
constexpr std::string_view class_titles =
    "value code class gridcode pixelvalue rastervalue classvalue classcode classid dn";
constexpr std::string_view name_titles = "name classname label label3 description";
constexpr std::string_view colour_titles = "colour color hex hexcode hexcolor hexcolour rgb";
constexpr std::string_view other_titles =
    "objectid oid fid rowid index unnamed0 count histogram area red green blue r g b alpha opacity "
    "enabled isbackground";

bool is_class(std::string_view cell) {
  return class_in(cell).has_value();
}

bool is_number(std::string_view cell) {
  return cell.find_first_of("0123456789") != std::string_view::npos &&
         cell.find_first_not_of("0123456789+-.,%Ee \xc2\xa0") == std::string_view::npos;
}

bool starts_with_digit(std::string_view cell) {
  return !cell.empty() && std::isdigit(static_cast<unsigned char>(cell[0])) != 0;
}

// A comment, a title, or a remark below the table.
bool is_note(const TextRow& row) {
  const std::string_view first = row.at(0);
  if (first.starts_with("# ")) return true;
  return row.cells.size() == 1 && !is_class(first) && !starts_with_digit(first);
}

// From three numbers that run to 255, or to 1 as in some attribute tables.
std::optional<std::string> colour_from(std::span<const std::string_view> parts, double most = 255) {
  std::string colour = "#";
  for (const std::string_view part : parts) {
    const auto level = parse_number<double>(part);
    if (!level || !(*level >= 0 && *level <= most)) return std::nullopt;
    colour += fmt::format("{:02x}", std::lround(*level * 255 / most));
  }
  return parts.size() == 3 ? std::optional(colour) : std::nullopt;
}

// Such as #006400, 000-100-000 or 0,100,0.
std::optional<std::string> colour_in(std::string_view cell) {
  if (auto colour = parse_colour(cell)) return colour;
  const size_t mark = cell.find_first_of("-,; ");
  return mark == std::string_view::npos ? std::nullopt : colour_from(split(cell, cell[mark]));
}

// A colour map of QGIS or ArcGIS has the class, red, green, blue, and perhaps opacity and a label.
// The label is not quoted, so it takes the rest of the line.
bool is_colour_map(const TextTable& table) {
  return std::ranges::all_of(table.rows, [](const TextRow& row) {
    return colour_from(std::array{row.at(1), row.at(2), row.at(3)}).has_value();
  });
}

void join_labels(TextTable& table, std::string_view joint) {
  const bool has_opacity =
      std::ranges::all_of(table.rows, [](const TextRow& row) { return is_class(row.at(4)); });
  const size_t first = has_opacity ? 5 : 4;
  for (TextRow& row : table.rows) {
    const auto words = std::span(row.cells).subspan(std::min(first, row.cells.size()));
    std::string label = fmt::to_string(fmt::join(words, joint));
    row.cells.resize(4);
    row.cells.push_back(std::move(label));
  }
}

// The header is the first row with a known title, or else the row above the first number.
Result<> find_titles(TextTable& table) {
  std::erase_if(table.rows, is_note);
  const auto has_number = [](const TextRow& row) {
    return std::ranges::any_of(row.cells, is_class);
  };
  const auto known = std::ranges::find_if(table.rows, [&](const TextRow& row) {
    return !has_number(row) && std::ranges::any_of(row.cells, [](const std::string& cell) {
      return is_titled(cell, class_titles) || is_titled(cell, name_titles);
    });
  });
  if (known != table.rows.end()) return table.take_header(known - table.rows.begin());
  const size_t first = std::ranges::find_if(table.rows, has_number) - table.rows.begin();
  if (first > 0) return table.take_header(first - 1);
  table.titles = {"class", "name", "colour"};
  if (is_colour_map(table)) {
    join_labels(table, table.separator == ' ' ? " " : ", ");
    table.titles = {"class", "red", "green", "blue", "name"};
  }
  return {};
}

template <class Test>
bool most_cells(const TextTable& table, size_t column, const Test& test) {
  const size_t count =
      std::ranges::count_if(table.rows, [&](const TextRow& row) { return test(row.at(column)); });
  return 2 * count > table.rows.size();
}

bool has_repeats(const TextTable& table, size_t column) {
  std::set<std::string_view> seen;
  return !std::ranges::all_of(
      table.rows, [&](const TextRow& row) { return seen.insert(row.at(column)).second; });
}

bool numbers_the_rows(const TextTable& table, size_t column) {
  Code next = table.rows.front().at(column) == "0" ? 0 : 1;
  return std::ranges::all_of(
      table.rows, [&](const TextRow& row) { return class_in(row.at(column)) == next++; });
}

Columns all_columns(const TextTable& table) {
  Columns columns(table.titles.size());
  std::iota(columns.begin(), columns.end(), 0);
  return columns;
}

// Keeps the columns that pass the test, unless none does.
template <class Test>
void prefer(Columns& columns, const Test& test) {
  if (std::ranges::any_of(columns, test)) std::erase_if(columns, std::not_fn(test));
}

// A column Pixel holds the map's values or counts its cells. It is taken for a count only if it has
// large numbers, and the column of `classes` does more than number the rows.
bool may_hold_values(const TextTable& table, size_t pixel, size_t classes) {
  const auto is_large = [&](const TextRow& row) {
    return class_in(row.at(pixel)).value_or(0) > UINT8_MAX;
  };
  return most_cells(table, pixel, is_class) && !has_repeats(table, pixel) &&
         (numbers_the_rows(table, classes) || std::ranges::none_of(table.rows, is_large));
}

Result<size_t> column_of_classes(const TextTable& table) {
  const auto has_title = [&](size_t column) {
    return is_titled(table.titles[column], class_titles);
  };
  Columns found = all_columns(table);
  std::erase_if(found, [&](size_t column) {
    const std::string& title = table.titles[column];
    // A titled column whose numbers cannot be read must be refused, and not passed over.
    return !most_cells(table, column, has_title(column) ? is_number : is_class) ||
           is_titled(title, other_titles) || is_titled(title, name_titles) ||
           is_titled(title, colour_titles) || (title.empty() && numbers_the_rows(table, column));
  });
  prefer(found, has_title);
  if (!table.columns_titled("count").empty()) {  // An attribute table.
    prefer(found, [&](size_t column) { return is_titled(table.titles[column], "value"); });
  }
  prefer(found, [&](size_t column) { return !has_repeats(table, column); });
  prefer(found, [&](size_t column) {
    return is_titled(table.titles[column], "id") && !numbers_the_rows(table, column);
  });
  for (const size_t pixel : table.columns_titled("pixel")) {
    if (found.size() == 1 && found.front() != pixel && may_hold_values(table, pixel, found.front()))
      found.push_back(pixel);
  }
  const auto is_like_the_first = [&](size_t column) {
    return std::ranges::all_of(
        table.rows, [&](const TextRow& row) { return row.at(column) == row.at(found.front()); });
  };
  if (!found.empty() && std::ranges::all_of(found, is_like_the_first)) return found.front();
  if (found.empty()) {
    return fail(Problem::bad_input,
                "has no column of classes among {}; give the map's values, as whole numbers, in a "
                "column with the title 'class'",
                table.titles_of(all_columns(table)));
  }
  return fail(Problem::bad_input,
              "could have its classes in the columns {}; title the one with the map's values "
              "'class', and rename or remove the others",
              table.titles_of(found));
}

size_t first_titled(const TextTable& table, std::string_view titles) {
  for (const std::string_view title : split(titles, ' ')) {
    if (const Columns found = table.columns_titled(title); !found.empty()) return found.front();
  }
  return no_column;
}

size_t column_of_colours(const TextTable& table) {
  if (const size_t titled = first_titled(table, colour_titles); titled != no_column) return titled;
  const auto is_colour = [](std::string_view cell) {
    return cell.starts_with('#') && parse_colour(cell);
  };
  for (const size_t column : all_columns(table)) {
    if (most_cells(table, column, is_colour)) return column;
  }
  return no_column;
}

Result<size_t> column_of_names(const TextTable& table, size_t classes, size_t colours) {
  if (const size_t titled = first_titled(table, name_titles); titled != no_column) return titled;
  const auto is_word = [](std::string_view cell) { return !cell.empty() && !is_number(cell); };
  Columns found = all_columns(table);
  std::erase_if(found, [&](size_t column) {
    return column == classes || column == colours || !most_cells(table, column, is_word) ||
           is_titled(table.titles[column], other_titles);
  });
  prefer(found, [&](size_t column) { return !has_repeats(table, column); });
  if (found.size() <= 1) return found.empty() ? no_column : found.front();
  return fail(Problem::bad_input,
              "could have its names in the columns {}; give one of them the title 'name'",
              table.titles_of(found));
}

tl::unexpected<Error> bad_cell(const TextRow& row, size_t column, std::string_view wanted) {
  return fail(Problem::bad_input, "has '{}' in line {}, column {}; put {} there",
              shortened(std::string(row.at(column)), longest_quotation), row.line, column + 1,
              wanted);
}

// The classes for which a column of FRAGSTATS's says `wanted`.
Result<std::set<Code>> classes_flagged(const TextTable& table, size_t classes,
                                       std::string_view title, bool wanted) {
  std::set<Code> codes;
  for (const size_t column : table.columns_titled(title)) {
    for (const TextRow& row : table.rows) {
      const bool is_true = is_titled(row.at(column), "true t yes 1");
      if (!is_true && !is_titled(row.at(column), "false f no 0")) {
        return bad_cell(row, column, "true or false");
      }
      if (is_true == wanted) codes.insert(class_in(row.at(classes)).value_or(0));
    }
  }
  return codes;
}

// FRAGSTATS goes by the order of a descriptor's columns, so theirs may have any titles.
Result<> check_no_flags_are_overlooked(const TextTable& table) {
  Columns unknown = all_columns(table);
  std::erase_if(unknown, [&](size_t column) {
    const bool is_in_place = table.titles.size() == 4 && column >= 2;
    return is_titled(table.titles[column], other_titles) ||
           !most_cells(table, column, [&](std::string_view cell) {
             return is_titled(cell, is_in_place ? "true false t f yes no 1 0" : "true false");
           });
  });
  const size_t known = table.columns_titled("enabled isbackground").size();
  const auto may_mean_background = [&](size_t column) {
    const std::string title = plain_title(table.titles[column]);
    return title.find("backg") != std::string::npos || title.find("bkg") != std::string::npos;
  };
  const bool is_descriptor =
      known == 1 || unknown == Columns{2, 3} || std::ranges::any_of(unknown, may_mean_background);
  if (unknown.empty() || known == 2 || !is_descriptor) return {};
  return fail(Problem::bad_input,
              "has true and false under {}, as a descriptor of FRAGSTATS does; give such a column "
              "the title 'Enabled' or 'IsBackground', or remove it",
              table.titles_of(unknown));
}

// For a table with a column each for red, green and blue.
void add_mixed_colours(const TextTable& table, size_t classes, Legend& legend) {
  const std::array columns{first_titled(table, "red r"), first_titled(table, "green g"),
                           first_titled(table, "blue b")};
  const auto colour_of = [&](const TextRow& row, double most) {
    return colour_from(std::array{row.at(columns[0]), row.at(columns[1]), row.at(columns[2])},
                       most);
  };
  const bool are_shares = std::ranges::all_of(
      table.rows, [&](const TextRow& row) { return colour_of(row, 1).has_value(); });
  for (const TextRow& row : table.rows) {
    legend[class_in(row.at(classes)).value_or(0)].colour =
        colour_of(row, are_shares ? 1 : 255).value_or("");
  }
}

}  // namespace

std::optional<Code> class_in(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  const size_t mark = std::min(text.find_first_of(".,"), text.size());
  const std::string_view decimals = text.substr(std::min(mark + 1, text.size()));
  const bool is_whole = decimals.find_first_not_of('0') == std::string_view::npos;
  return is_whole && decimals.size() != 3 ? parse_code(text.substr(0, mark)) : std::nullopt;
}

Result<LegendFile> legend_in_table(TextTable table) {
  TRY(find_titles(table));
  LegendFile file;
  if (table.rows.empty()) return file;
  TRY(check_no_flags_are_overlooked(table));
  TRY_ASSIGN(const size_t classes, column_of_classes(table));
  const size_t colours = column_of_colours(table);
  TRY_ASSIGN(const size_t names, column_of_names(table, classes, colours));
  for (const TextRow& row : table.rows) {
    const auto code = class_in(row.at(classes));
    if (!code) return bad_cell(row, classes, "a class, as a whole number in plain digits,");
    const auto colour = colour_in(row.at(colours));
    if (!colour) return bad_cell(row, colours, "a colour such as #006400, or nothing,");
    const std::string name(row.at(names));
    if (name != valid_text(name)) {
      return fail(Problem::bad_input,
                  "has a name in line {} whose encoding is not UTF-8; save it as \"CSV UTF-8\"",
                  row.line);
    }
    if (file.legend.try_emplace(*code, ClassStyle{name, *colour}).first->second.name != name) {
      return fail(Problem::bad_input, "gives class {} a second name in line {}; keep one of them",
                  *code, row.line);
    }
  }
  if (colours == no_column) add_mixed_colours(table, classes, file.legend);
  TRY_ASSIGN(file.background, classes_flagged(table, classes, "isbackground", true));
  TRY_ASSIGN(file.disabled, classes_flagged(table, classes, "enabled", false));
  return file;
}

}  // namespace patchcensus
