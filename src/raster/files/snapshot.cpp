#include "raster/files/snapshot.h"

#include <cpl_string.h>
#include <thread>

#include "base/first_error.h"
#include "base/in_parallel.h"
#include "base/system.h"
#include "base/text.h"
#include "raster/files/locations.h"
#include "raster/files/side_files.h"
#include "raster/gdal.h"
#include "raster/gdal_settings.h"
#include "raster/publishing/output_names.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// Until the source has answered once, silence is more often a wrong address than an outage.
constexpr std::chrono::milliseconds patience_at_first = 10s;

std::atomic<bool> library_may_be_stuck = false;

thread_local Snapshot* current_snapshot = nullptr;

// Without such a file, GDAL goes on with other cells, or puts them in another place.
bool absence_matters(const std::string& name) {
  if (is_side_file(name)) return side_file_matters(name);
  return is_chunk(name) || name.ends_with(".prj") || name.ends_with("/.zattrs");
}

std::string name_asked_in(const HttpExchange& exchange) {
  return exchange.host + exchange.target.substr(0, exchange.target.find('?'));
}

}  // namespace

tl::unexpected<Error> changed(const std::string& name) {
  return fail(Problem::bad_input,
              "{} changed while it was being read; try again when nothing writes there.", name);
}

Result<std::shared_ptr<Snapshot>> Snapshot::of(std::string source, RasterOptions options) {
  TRY(load_gdal());
  return std::shared_ptr<Snapshot>(new Snapshot(std::move(source), std::move(options)));
}

Snapshot::Snapshot(std::string source, RasterOptions options)
    : source_(with_forward_slashes(std::move(source))),
      options_(std::move(options)),
      name_(file_name_of(source_, options_)),
      folder_(name_.substr(0, name_.rfind('/') + 1)),
      patience_(std::min(options_.patience, patience_at_first)) {}

std::vector<std::string> Snapshot::names_of_metadata() const {
  return patchcensus::names_of_metadata(options_.untrusted ? source_ : name_);
}

void Snapshot::pin_all(const std::vector<FileVersion>& files) {
  folder_is_listed_ = true;
  // GDAL's listings word a version differently. An empty one is filled in at the first opening.
  const bool is_comparable = options_.untrusted || !gdal_path_of(folder_).starts_with("/vsi");
  for (const auto& [name, version] : files) {
    const FileVersion file{folder_ + name, is_comparable ? version : ""};
    if (name_.ends_with('/') && is_metadata(name)) {
      metadata_[in_lower_case(file.name)].insert(file);
    } else {
      pins_.try_emplace(file.name, file.version);
    }
  }
}

std::optional<FileVersion> Snapshot::listed_metadata(const std::string& name) const {
  const auto spellings = metadata_.find(in_lower_case(name));
  if (spellings == metadata_.end()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  std::optional<FileVersion> found;
  for (const FileVersion& file : spellings->second) {
    const std::string owner(owner_of(file.name));
    if (owner == owner_of(name)) return file;
    if (!pins_.contains(owner)) found = file;  // Land.tif and land.tif may be two tiles.
  }
  return found;
}

std::vector<FileVersion> Snapshot::files() const {
  const std::lock_guard lock(mutex_);
  std::vector<FileVersion> found;
  for (const auto& [name, pin] : pins_) {
    if (pin && name.starts_with(folder_)) found.push_back({name.substr(folder_.size()), *pin});
  }
  return found;
}

Result<> Snapshot::check_once(const std::string& key, const std::function<Result<>()>& check) {
  std::unique_lock lock(mutex_);
  Check& state = checks_[key];
  lock.unlock();
  const std::lock_guard turn(state.mutex);
  if (!state.has_passed) TRY(run(check));
  state.has_passed = true;
  return {};
}

std::vector<std::string> Snapshot::names_found() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [name, pin] : pins_) {
    if (pin) names.push_back(name);
  }
  return names;
}

Result<bool> Snapshot::await_files_that_libraries_read(bool reads_all) {
  constexpr std::string_view signatures[] = {"CDF", "\x89HDF", "\x0e\x03\x13\x01"};
  bool has_any = false;
  for (const std::string& name : names_found()) {
    if (gdal_path_of(name).starts_with("/vsi")) continue;
    TRY_ASSIGN(auto file, open(name));
    std::string start(4, '\0');
    if (file->facts.size_bytes < start.size()) continue;
    TRY(read(name, file, 0, start));
    if (std::ranges::none_of(signatures, [&](auto each) { return start.starts_with(each); })) {
      continue;
    }
    has_any = true;
    const uint64_t size_bytes = reads_all ? file->facts.size_bytes : 0;
    std::string piece;
    for (uint64_t offset = 0; offset < size_bytes; offset += piece.size()) {
      piece.resize(std::min<uint64_t>(size_bytes - offset, 1 << 20));
      TRY(read(name, file, offset, piece));
    }
  }
  return has_any;
}

// Our own refusals, such as that of a band that is not there, are not worth reading a whole file.
bool Snapshot::may_be_the_disks(const Error& error) {
  return std::ranges::any_of(
      std::array{"truncated or corrupt", "cannot be opened", "does not exist"},
      [&](const char* words) { return error.message.find(words) != std::string::npos; });
}

// Each leads to the name that was asked for. On a disk, any spelling has been found already.
std::map<std::string, std::string> Snapshot::spellings_of_the_absent() const {
  const std::lock_guard lock(mutex_);
  std::set<std::string> absent = unlisted_;
  for (const auto& [name, pin] : pins_) {
    if (!pin) absent.insert(name);
  }
  std::map<std::string, std::string> spellings;
  for (const std::string& name : absent) {
    if (!absence_matters(name) && !is_metadata(name)) continue;
    spellings[name] = name;
    if (name.find("://") == std::string::npos && !is_in_cloud(name)) continue;
    for (const std::string& other : usual_spellings_of(name)) {
      if (!pins_.contains(other)) spellings.emplace(other, name);
    }
  }
  return spellings;
}

Result<> Snapshot::check_is_absent(const std::string& spelling, const std::string& name) {
  return patiently([&]() -> Result<> {
    const OpenedFile file = look_for(spelling);
    if (!file) {
      const Problem problem = file.error().problem;
      if (problem == Problem::not_found || problem == Problem::denied) return {};
      return fail(explain(spelling, file.error()));
    }
    if (spelling == name) {
      return fail(Problem::bad_input,
                  "{} seemed absent when the map was opened, but is there now; try again.", name);
    }
    return fail(Problem::bad_input,
                "The server has {}, which may be part of the map; rename it to {}, or download "
                "both and name that copy of the map.",
                spelling, name.substr(name.rfind('/') + 1));
  });
}

Result<> Snapshot::check_unchanged() {
  std::vector<std::string> names = names_found();
  const auto absent = spellings_of_the_absent();
  for (const auto& [spelling, name] : absent) names.push_back(spelling);
  constexpr size_t most_threads = 16;  // They mostly wait for a server.
  FirstError error;
  in_parallel(options_.is_in_sandbox() ? 1 : std::min(most_threads, names.size() / 4), names.size(),
              [&](const auto& next) {
                for (auto i = next(); i && !error.failed(); i = next()) {
                  if (const auto found = absent.find(names[*i]); found != absent.end()) {
                    error.note(check_is_absent(found->first, found->second));
                  } else {
                    error.note(open(names[*i]));
                  }
                }
              });
  return error.result();
}

Result<> Snapshot::patiently(const std::function<Result<>()>& attempt) {
  const auto start = std::chrono::steady_clock::now();
  for (auto pause = 20ms;; pause = std::min(2 * pause, 2000ms)) {
    auto outcome = attempt();
    if (outcome || outcome.error().problem != Problem::unavailable) {
      patience_ = options_.patience;
      return outcome;
    }
    if (std::chrono::steady_clock::now() + pause > start + patience_.load()) {
      patience_ = 0ms;  // Or GDAL would wait as long again for each further file that it tries.
      return outcome;
    }
    std::this_thread::sleep_for(pause);
  }
}

OpenedFile Snapshot::open(const std::string& name) {
  {
    const std::lock_guard lock(mutex_);
    const auto pin = pins_.find(name);
    if (pin != pins_.end() && !pin->second) return fail(pin->second.error());
    if (pin == pins_.end() && folder_is_listed_ && name.starts_with(folder_)) {
      if (!name_.ends_with('/')) unlisted_.insert(name);  // A folder is listed again instead.
      return fail(explain(name, {Problem::not_found, "it was not listed"}));
    }
  }
  std::unique_ptr<SourceFile> file;
  const auto outcome = patiently([&]() -> Result<> {
    TRY_ASSIGN(file, open_once(name));
    return {};
  });
  if (outcome) return file;
  const Error& error = outcome.error();
  return fail(error.problem == Problem::not_found ? error : note_failure(error));
}

// That file itself, or another of its server. Empty if none has been found yet.
std::string Snapshot::file_found_near(const std::string& name) const {
  const std::string server = name.substr(0, name.find('/', name.find("://") + 3) + 1);
  const std::lock_guard lock(mutex_);
  if (const auto own = pins_.find(name); own != pins_.end() && own->second) return name;
  for (auto at = pins_.lower_bound(server); at != pins_.end() && at->first.starts_with(server);
       ++at) {
    if (at->second && *at->second != version_of_folders) return at->first;
  }
  return "";
}

// A web page means "not found" only from a server that has one for any name, while it serves its
// files. Otherwise it is an outage, such as a notice of maintenance. Likewise, 400 and 401 from
// such a server count as 403 does, and from any other are errors, as when a token has expired.
OpenedFile Snapshot::look_for(const std::string& name) const {
  const auto ask = [&](const std::string& each) {
    return open_source_file(each, source_, options_);
  };
  OpenedFile file = ask(name);
  if (!is_web_page(file) && !is_rejected(file)) return file;
  const std::string found = file_found_near(name);
  if (is_rejected(file)) {
    if (!found.empty() && found != name && !is_chunk(name) &&
        is_rejected(open_unused_name(name, options_)) && ask(found)) {
      file.error().problem = Problem::denied;
    }
    return file;
  }
  if (found != name) {
    if (!absence_matters(name)) return file;
    if (is_web_page(open_unused_name(name, options_)) && (found.empty() || ask(found)))
      return ask(name);
  }
  file.error().problem = Problem::unavailable;
  return file;
}

OpenedFile Snapshot::open_once(const std::string& name) {
  if (!options_.untrusted) keep_side_files_visible(gdal_path_of(name));
  const bool is_on_disk = !options_.untrusted && !gdal_path_of(name).starts_with("/vsi");
  const std::string stored = is_on_disk ? world_files_.as_stored(name) : name;
  TRY(check_not_replaced(stored, options_.outputs));
  auto file = look_for(stored).map_error([&](const Error& why) { return explain(stored, why); });
  if (!file) {
    Problem& problem = file.error().problem;
    if (problem != Problem::not_found && problem != Problem::denied) return file;
    TRY(note_absence(name, std::exchange(problem, Problem::not_found) == Problem::denied));
  }
  const auto seen = file.map([](const auto& found) { return found->facts.version; });

  const std::lock_guard lock(mutex_);
  if (is_on_disk && file && options_.on_local_file && !pins_.contains(name) &&
      !(*file)->facts.is_folder) {
    TRY(options_.on_local_file(stored));
  }
  Result<std::string>& pin = pins_.try_emplace(name, seen).first->second;
  if (!pin) return fail(pin.error());
  if (!seen) return fail(Error{Problem::bad_input, seen.error().message});
  if (pin->empty()) pin = seen;
  if (*pin != *seen) return changed(name);
  return file;
}

Result<> Snapshot::read(const std::string& name, std::unique_ptr<SourceFile>& file, uint64_t offset,
                        std::span<char> bytes) {
  bool has_failed = false;
  const auto outcome = patiently([&]() -> Result<> {
    // A descriptor may be stale for good, and the file may have been replaced meanwhile.
    if (std::exchange(has_failed, true)) {
      TRY_ASSIGN(file, open_once(name));
    }
    const auto version = file->read(offset, bytes);
    if (!version) return fail(explain(name, version.error()));
    if (*version != file->facts.version) return changed(name);
    return {};
  });
  if (outcome) return {};
  return fail(note_failure(outcome.error()));
}

Result<> Snapshot::note_absence(const std::string& name, bool is_denied) {
  if (!may_be_part_of(name, source_, options_)) return {};
  if (absence_matters(name)) return judge_absence(name, is_denied);
  const std::lock_guard lock(mutex_);
  if (is_denied) denied_.insert(name);
  return {};
}

bool Snapshot::was_denied(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return denied_.contains(name);
}

// To those who may not list a bucket, S3 answers 403 for a key that is not there. But a server that
// says 404 for another file of that folder means its 403.
Result<> Snapshot::judge_absence(const std::string& name, bool is_denied) {
  const std::lock_guard lock(mutex_);
  Absences& seen = absences_[name.substr(0, name.rfind('/'))];
  if (is_denied && seen.denied.empty()) {
    seen.denied = name;
    warnings_.insert(
        "The server answers 403, 401 or 400 for the map's side files, such as its .aux.xml, so "
        "they are taken "
        "to be absent; if it has any, download them with the map and name that copy.");
  }
  seen.has_404 |= !is_denied;
  if (seen.denied.empty() || !seen.has_404) return {};
  return fail(Problem::bad_input,
              "The server withholds {} (403), which may be part of the map; ask for the right to "
              "read it, or download the map and name that copy.",
              seen.denied);
}

std::set<std::string> Snapshot::warnings() const {
  const std::lock_guard lock(mutex_);
  return warnings_;
}

void Snapshot::warn(std::string sentence) {
  const std::lock_guard lock(mutex_);
  warnings_.insert(std::move(sentence));
}

// GDAL then finds a side file whose name differs in case. An archive's listing is cheap, and sure.
std::optional<ThreadSetting> Snapshot::list_folders_of_an_archive() const {
  if (options_.untrusted || !is_in_archive(name_)) return std::nullopt;
  return std::make_optional<ThreadSetting>(lists_no_folder, "FALSE");
}

// A driver may name a remote file by itself, and GDAL then fetches it past our file system. Such a
// read cannot be repeated, but a wrong answer still fails the run.
void Snapshot::check_stray(const HttpExchange& answer) {
  if (!answer.has_part()) return;
  const std::string name = name_asked_in(answer);
  if (const Result<> part = answer.check_part(); !part) {
    std::ignore =
        note_failure(explain("http://" + name, {Problem::bad_input, part.error().message}));
  } else if (answer.has_changed) {
    std::ignore = note_failure(changed(name).value());
  }
}

// A URL's host and folders are spelt otherwise than in a name such as /vsis3/bucket/key.
bool Snapshot::has_found_one_named_like(const std::string& url) const {
  const auto last_part = [](const std::string& name) {
    char* decoded = GDAL(CPLUnescapeString)(&name[name.rfind('/') + 1], nullptr, CPLES_URL);
    std::string part = decoded;
    GDAL(VSIFree)(decoded);
    return part;
  };
  return std::ranges::any_of(
      names_found(), [&](const std::string& name) { return last_part(name) == last_part(url); });
}

// GDAL takes any failure for the absence of such a file. It tries again after some, so only the
// last answer counts. We never see the answer with the text of an .aux.xml. That does no harm if we
// read the same file too, as with the tile that STAC's driver opens.
void Snapshot::check_stray_side_files(const HttpWatch& strays) {
  std::map<std::string, int> statuses;
  for (const HttpExchange& each : strays.exchanges())
    statuses["http://" + name_asked_in(each)] = each.status;
  for (const std::string& url : strays.unanswered()) statuses[url] = 0;
  for (const auto& [name, status] : statuses) {
    if (status / 100 == 2 && name.ends_with(".aux.xml") && !has_found_one_named_like(name)) {
      std::ignore = note_failure(
          {Problem::bad_input,
           fmt::format("GDAL fetches {} by itself, and does not show whether that has worked; "
                       "download the map with its side files, and name that copy.",
                       name)});
    }
    if (!absence_matters(name) || (status >= 200 && status < 400) || status == 416) continue;
    const Error why = status == 0 ? Error{Problem::unavailable, "the server gave no whole answer"}
                                  : web_error(status).value();
    const bool is_absent = why.problem == Problem::not_found || why.problem == Problem::denied;
    const Result<> outcome =
        is_absent ? note_absence(name, why.problem == Problem::denied) : fail(explain(name, why));
    if (!outcome) std::ignore = note_failure(outcome.error());
  }
}

Error Snapshot::note_failure(Error error) {
  if (error.problem == Problem::not_found || error.problem == Problem::denied) {
    error.problem = Problem::bad_input;
  }
  const std::lock_guard lock(mutex_);
  last_failure_ = error;
  ++failures_;
  return error;
}

Error Snapshot::last_failure() const {
  const std::lock_guard lock(mutex_);
  return last_failure_;
}

void Snapshot::note_lasting_error(const Error& error) {
  // GDAL says the second of a name such as NETCDF:"file":variable.
  for (const char* words : {"not recognized as", "does not exist"}) {
    if (error.message.find(words) != std::string::npos) library_may_be_stuck = true;
  }
}

bool may_work_in_a_new_process() {
  return library_may_be_stuck;
}

Snapshot* Snapshot::current() {
  return current_snapshot;
}

Snapshot::Scope::Scope(Snapshot* snapshot) : outer_(std::exchange(current_snapshot, snapshot)) {}

Snapshot::Scope::~Scope() {
  current_snapshot = outer_;
}

}  // namespace patchcensus
