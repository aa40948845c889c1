#include "raster/archive_member.h"

#include <zlib.h>
#include <algorithm>
#include <cstring>
#include <optional>
#include <set>
#include <vector>

#include "raster/files/read_watch.h"
#include "raster/files/snapshot.h"
#include "raster/gdal.h"
#include "raster/publishing/output_names.h"
#include "raster/tar_file.h"

namespace patchcensus {
namespace {

constexpr std::string_view zip_prefix = "/vsizip/";
constexpr std::string_view tar_prefix = "/vsitar/";

// Zeros past the end of the file.
std::string bytes_at(const File& file, uint64_t offset, size_t count) {
  std::string bytes(count, '\0');
  GDAL(VSIFSeekL)(file.get(), offset, SEEK_SET);
  GDAL(VSIFReadL)(bytes.data(), 1, count, file.get());
  return bytes;
}

uint64_t number_at(std::string_view bytes, size_t start, size_t count) {
  uint64_t value = 0;
  while (count > 0) value = value << 8 | static_cast<uint8_t>(bytes[start + --count]);
  return value;
}

// Of all the members, from the central directory, as sections 4.3.12 to 4.3.16 of PKWARE's APPNOTE
// lay it out. Empty if the file has none.
std::set<uint32_t> read_checksums(const std::string& archive, uint64_t size_bytes) {
  constexpr size_t end_bytes = 22;
  constexpr size_t locator_bytes = 20;
  constexpr size_t entry_bytes = 46;
  const File file = open_file(archive);
  if (!file || size_bytes < end_bytes) return {};
  const uint64_t tail_bytes =
      std::min<uint64_t>(size_bytes, UINT16_MAX + end_bytes + locator_bytes);
  const std::string tail = bytes_at(file, size_bytes - tail_bytes, tail_bytes);
  const size_t end = tail.rfind("PK\5\6", tail_bytes - end_bytes);
  if (end == tail.npos) return {};
  uint64_t at = size_bytes - tail_bytes + end - number_at(tail, end + 12, 4);
  if (end >= locator_bytes && tail.compare(end - locator_bytes, 4, "PK\6\7") == 0) {  // Zip64.
    at = number_at(bytes_at(file, number_at(tail, end - 12, 8), 56), 48, 8);
  }
  std::set<uint32_t> checksums;
  for (std::string entry; (entry = bytes_at(file, at, entry_bytes)).starts_with("PK\1\2");) {
    checksums.insert(number_at(entry, 16, 4));
    at += entry_bytes + number_at(entry, 28, 2) + number_at(entry, 30, 2) + number_at(entry, 32, 2);
  }
  return checksums;
}

// GDAL takes no other for an archive, unless it is in braces or the user has told it to.
bool is_named_like_an_archive(const std::string& name) {
  const std::string extension = extension_of(name);
  const std::string more = GDAL(CPLGetConfigOption)("CPL_VSIL_ZIP_ALLOWED_EXTENSIONS", "");
  return std::set<std::string_view>{".zip",  ".kmz", ".dwf", ".ods", ".xlsx",
                                    ".xlsm", ".tar", ".tgz", ".gz"}
             .contains(extension) ||
         (extension.size() > 1 && strcasestr(more.c_str(), extension.c_str()) != nullptr);
}

// The names that the archive may have, shortest first. `rest` follows the prefix.
std::vector<std::string> archives_in(const std::string& rest) {
  if (rest.starts_with('{')) return {rest.substr(1, rest.rfind('}') - 1)};
  std::vector<std::string> names;
  const size_t scheme = rest.find("://");
  const size_t after_host = scheme == rest.npos ? 0 : rest.find('/', scheme + 3);
  for (size_t dot = rest.find('.', after_host); dot != rest.npos;) {
    const size_t end = rest.find('/', dot);
    const std::string name = (rest.starts_with("vsi") ? "/" : "") + rest.substr(0, end);
    if (is_named_like_an_archive(name)) names.push_back(name);
    dot = rest.find('.', end);
  }
  return names;
}

// True also if the archive's directory cannot be found.
bool is_in_directory(const std::string& path, uint32_t checksum) {
  // An archive may have thousands of members, so we keep the last directory.
  thread_local std::string last_version;
  thread_local std::set<uint32_t> last_checksums;
  bool has_directory = false;
  for (const std::string& archive : archives_in(path.substr(zip_prefix.size()))) {
    VSIStatBufL facts;
    if (GDAL(VSIStatL)(archive.c_str(), &facts) != 0 || !VSI_ISREG(facts.st_mode)) continue;
    const std::string version = fmt::format("{} {} {}", archive, facts.st_size, facts.st_mtime);
    if (version != last_version || !last_checksums.contains(checksum)) {
      last_checksums = read_checksums(archive, facts.st_size);
      last_version = version;
    }
    if (last_checksums.contains(checksum)) return true;
    has_directory |= !last_checksums.empty();
  }
  return !has_directory;
}

Result<> check_tar_around(const std::string& path) {
  const size_t start = path.find(tar_prefix);
  if (start == path.npos) return {};
  for (const std::string& archive : archives_in(path.substr(start + tar_prefix.size()))) {
    VSIStatBufL facts;
    if (GDAL(VSIStatL)(archive.c_str(), &facts) != 0 || !VSI_ISREG(facts.st_mode)) continue;
    return Snapshot::current()->check_once("tar " + archive,
                                           [&] { return check_tar_file(archive); });
  }
  return {};
}

}  // namespace

Result<> check_archive_member(const std::string& path) {
  if (constexpr std::string_view watched = watched_prefix; path.starts_with(watched)) {
    return check_archive_member(path.substr(watched.size()));
  }
  TRY(check_tar_around(path));
  const bool is_zipped = path.starts_with(zip_prefix);
  if (!is_zipped && path.find(zip_prefix) == path.npos && path.find("/vsigzip/") == path.npos) {
    return {};
  }
  const ErrorTrap trap;
  const File file = open_file(path);
  std::vector<Bytef> bytes(1 << 20);
  uLong checksum = 0;
  while (const size_t count =
             file ? GDAL(VSIFReadL)(bytes.data(), 1, bytes.size(), file.get()) : 0) {
    checksum = crc32_z(checksum, bytes.data(), count);
  }
  if (!trap.sprung() && (!file || !is_zipped || is_in_directory(path, checksum))) return {};
  return fail(Problem::bad_input, "{} does not match the checksum in its archive; fetch it again.",
              without_remote_prefix(path));
}

}  // namespace patchcensus
