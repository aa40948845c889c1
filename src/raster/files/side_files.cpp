#include "raster/files/side_files.h"

#include <strings.h>
#include <algorithm>

#include "base/text.h"
#include "raster/crs/crs_text.h"
#include "raster/source_limits.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

enum class Kind {
  notes,   // GDAL's own XML, which may hold anything that a header does.
  mask,    // A TIFF.
  world,   // Six numbers.
  other,   // Erdas's notes, or MapInfo's georeferencing.
  unused,  // Overviews and descriptions.
};

struct Ending {
  std::string_view text;
  Kind kind;
};

// A world file ends in "w", after the map's extension or its first and last letters.
constexpr Ending endings[] = {
    {".aux.xml", Kind::notes}, {".msk", Kind::mask},     {".aux", Kind::other},
    {".tab", Kind::other},     {".ovr", Kind::unused},   {".rrd", Kind::unused},
    {".xml", Kind::unused},    {".wld", Kind::world},    {".tfw", Kind::world},
    {".tifw", Kind::world},    {".tiffw", Kind::world},  {".gfw", Kind::world},
    {".gtifw", Kind::world},   {".gtiffw", Kind::world}, {".geotiffw", Kind::world},
    {".gifw", Kind::world},    {".pgw", Kind::world},    {".pngw", Kind::world},
    {".jgw", Kind::world},     {".jpgw", Kind::world},   {".jpegw", Kind::world},
    {".j2w", Kind::world},     {".jp2w", Kind::world},   {".jkw", Kind::world},
    {".j2kw", Kind::world},    {".bpw", Kind::world},    {".bmpw", Kind::world},
    {".blw", Kind::world},     {".bilw", Kind::world},   {".bipw", Kind::world},
    {".bqw", Kind::world},     {".bsqw", Kind::world},   {".wpw", Kind::world},
    {".webpw", Kind::world},   {".pmw", Kind::world},    {".pnmw", Kind::world},
    {".pgmw", Kind::world},    {".ppmw", Kind::world},   {".nfw", Kind::world},
    {".ntfw", Kind::world},
};

constexpr uint64_t largest_notes_bytes = 64 << 20;

// Null if it is no side file.
const Ending* ending_of(std::string_view name) {
  const auto* found = std::ranges::find_if(endings, [&](const Ending& ending) {
    const size_t size = ending.text.size();
    return name.size() > size && strncasecmp(name.end() - size, ending.text.begin(), size) == 0;
  });
  return found == std::end(endings) ? nullptr : found;
}

Result<> load_head(SourceFile& file, uint64_t size_bytes) {
  std::string& head = file.facts.head;
  head.resize(std::min(size_bytes, file.facts.size_bytes));
  TRY_ASSIGN(file.facts.version, file.read(0, head));
  return {};
}

// GDAL would also take a URL, a file's name or JSON for a CRS.
bool is_wkt(std::string_view text) {
  const size_t end = text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ_ \n");
  return end == text.npos || text[end] == '[';
}

bool names_a_file(const CPLXMLNode* node) {
  for (; node != nullptr; node = node->psNext) {
    std::string text;
    for (const CPLXMLNode* child = node->psChild; child != nullptr; child = child->psNext) {
      if (child->eType == CXT_Text) text += child->pszValue;
    }
    const bool is_crs = strcasecmp(node->pszValue, "SRS") == 0 ||
                        strcasecmp(node->pszValue, "Projection") == 0 ||
                        strcasecmp(node->pszValue, "WKT") == 0;
    if (crs_names_a_file(text) || (is_crs && !is_wkt(text)) || names_a_file(node->psChild)) {
      return true;
    }
  }
  return false;
}

Result<> check_notes(SourceFile& file, bool untrusted) {
  if (file.facts.size_bytes > largest_notes_bytes) {
    return fail(Problem::bad_input, "it is larger than {} MiB", largest_notes_bytes >> 20);
  }
  if (file.facts.head.size() < file.facts.size_bytes) TRY(load_head(file, largest_notes_bytes));
  if (untrusted) TRY(check_amount_of_metadata(file.facts.head));
  const ErrorTrap trap;
  const Xml xml(GDAL(CPLParseXMLString)(file.facts.head.c_str()));
  if (!xml || file.facts.head.find("<PAMDataset") == std::string::npos) {
    return fail(Problem::bad_input, "it is damaged or cut short");
  }
  if (untrusted && names_a_file(xml.get())) return fail(Problem::bad_input, "it names a file");
  return {};
}

// GDAL takes a number from each of the first six lines that are not blank.
Result<> check_world(SourceFile& file) {
  constexpr uint64_t enough_bytes = 16 << 10;
  if (file.facts.head.size() < std::min(file.facts.size_bytes, enough_bytes))
    TRY(load_head(file, enough_bytes));
  std::string text = file.facts.head;
  std::ranges::replace(text, '\r', '\n');
  std::vector<double> terms;
  for (const std::string_view line : split(text, '\n')) {
    const size_t start = line.find_first_not_of(" \t");
    if (start == line.npos) continue;
    if (std::string_view("0123456789+-.,").find(line[start]) == line.npos) break;
    terms.push_back(GDAL(CPLAtofM)(std::string(line).c_str()));
  }
  if (terms.size() >= 6 && (terms[0] != 0 || terms[2] != 0) && (terms[1] != 0 || terms[3] != 0)) {
    return {};
  }
  return fail(Problem::bad_input, "it is damaged or cut short");
}

Result<> check_mask(SourceFile& file) {
  if (file.facts.head.empty()) TRY(load_head(file, 8));
  const std::string& head = file.facts.head;
  if (head.size() >= 8 && (head.starts_with("II") || head.starts_with("MM"))) return {};
  return fail(Problem::bad_input, "it is damaged or cut short");
}

}  // namespace

bool is_side_file(std::string_view name) {
  return ending_of(name) != nullptr;
}

std::string_view owner_of(std::string_view name) {
  return name.substr(0, name.size() - ending_of(name)->text.size());
}

bool side_file_matters(std::string_view name) {
  return ending_of(name)->kind != Kind::unused;
}

bool is_mask(std::string_view name) {
  return ending_of(name)->kind == Kind::mask;
}

bool is_metadata(std::string_view name) {
  return is_side_file(name) && ending_of(name)->text == ".xml";
}

bool may_differ_in_case(std::string_view name) {
  return is_side_file(name) && (side_file_matters(name) || is_metadata(name));
}

bool is_sought_in_any_case(std::string_view name) {
  return may_differ_in_case(name) && name.back() >= 'a';
}

std::vector<std::string> usual_spellings_of(std::string_view name) {
  if (!is_sought_in_any_case(name)) return {};
  const auto with_case = [&](size_t first, int (*change)(int)) {
    std::string spelling(name);
    for (size_t i = first; i < name.size(); ++i) {
      spelling[i] = static_cast<char>(change(static_cast<unsigned char>(name[i])));
    }
    return spelling;
  };
  const size_t file = name.rfind('/') + 1;
  return {with_case(owner_of(name).size(), toupper), with_case(file, toupper),
          with_case(file, tolower)};
}

Result<> check_side_file(std::string_view name, SourceFile& file, bool untrusted) {
  const Kind kind = ending_of(name)->kind;
  if (kind == Kind::notes) return check_notes(file, untrusted);
  if (kind == Kind::world) return check_world(file);
  // GDAL opens these with any of its drivers.
  if (untrusted) {
    return fail(Problem::bad_input, "workers read no side file of this kind, but --upload does");
  }
  return kind == Kind::mask ? check_mask(file) : Result<>();
}

}  // namespace patchcensus
