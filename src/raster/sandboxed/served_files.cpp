#include "raster/sandboxed/served_files.h"

#include <list>

#include "base/bytes.h"
#include "raster/files/locations.h"
#include "raster/tiles/tile_listing.h"

namespace patchcensus {
namespace {

enum class FileRequest : uint8_t { open, read, list };

constexpr uint64_t most_bytes_per_read = 16 << 20;

// A little more than the tiles that a TileSet keeps open.
constexpr size_t most_open_files = 40;

class FileServer {
 public:
  FileServer(std::string url, RasterOptions options)
      : url_(std::move(url)), options_(std::move(options)) {}

  [[nodiscard]] Result<std::string> answer(std::string_view request) {
    Reader in(request);
    const auto kind = in.fixed<FileRequest>();
    if (kind == FileRequest::list) return list();
    const std::string name(in.text());
    if (kind == FileRequest::open) return open(name);
    const std::string_view version = in.text();
    const uint64_t offset = in.number();
    return read(name, version, offset, in.number_up_to(most_bytes_per_read));
  }

 private:
  struct OpenFile {
    std::string name;
    std::unique_ptr<SourceFile> file;
  };

  [[nodiscard]] Result<> open_afresh(const std::string& name) {
    const bool is_source = name == url_for_sandbox(url_, options_);
    if (!is_source && !may_be_fetched_for(name, url_, options_)) {
      return fail(Problem::not_found, "it is not part of the source");
    }
    TRY_ASSIGN(auto file, open_for_stranger(is_source ? url_ : name, options_));
    std::erase_if(open_, [&](const OpenFile& each) { return each.name == name; });
    open_.push_front({name, std::move(file)});
    if (open_.size() > most_open_files) open_.pop_back();
    return {};
  }

  [[nodiscard]] Result<std::string> open(const std::string& name) {
    TRY(open_afresh(name));
    SourceFile& file = *open_.front().file;
    Writer out;
    out.number(file.read_ahead_bytes());
    out.text(file.facts.version);
    out.number(file.facts.size_bytes);
    out.number(file.facts.is_folder ? 1 : 0);
    out.text(std::exchange(file.facts.head, {}));
    return out.take();
  }

  // The file's version, and if that is the one asked for, the bytes.
  [[nodiscard]] Result<std::string> read(const std::string& name, std::string_view version,
                                         uint64_t offset, uint64_t count) {
    const auto known = std::ranges::find(open_, name, &OpenFile::name);
    if (known != open_.end() && known->file->facts.version == version) {
      open_.splice(open_.begin(), open_, known);
    } else {
      TRY(open_afresh(name));
    }
    SourceFile& file = *open_.front().file;
    std::string found = file.facts.version;
    std::string bytes;
    if (found == version) {
      if (offset > file.facts.size_bytes || count > file.facts.size_bytes - offset) {
        return fail(Problem::bad_input, "it ends early");
      }
      bytes.resize(count);
      TRY_ASSIGN(found, file.read(offset, bytes));
    }
    Writer out;
    out.text(found);
    if (found == version) out.raw(bytes);
    return out.take();
  }

  [[nodiscard]] Result<std::string> list() const {
    if (!is_folder_url(url_)) return fail(Problem::bad_input, "The source is no folder.");
    TRY_ASSIGN(const auto files, list_files(url_, options_));
    Writer out;
    for (const auto& [name, version] : files) {
      out.text(name);
      out.text(version);
    }
    return out.take();
  }

  std::string url_;
  RasterOptions options_;
  std::list<OpenFile> open_;  // The latest first.
};

Writer request_to(FileRequest kind, const std::string& name = "") {
  Writer out;
  out.fixed(kind);
  out.text(name);
  return out;
}

class ServedFile final : public SourceFile {
 public:
  ServedFile(std::string name, Reader in) : name_(std::move(name)), read_ahead_bytes_(in.number()) {
    facts = {std::string(in.text()), in.number(), in.number() == 1, std::string(in.text())};
  }

  [[nodiscard]] Result<std::string> read(uint64_t offset, std::span<char> bytes) override {
    do {
      const uint64_t count = std::min<uint64_t>(bytes.size(), most_bytes_per_read);
      Writer out = request_to(FileRequest::read, name_);
      out.text(facts.version);
      out.number(offset);
      out.number(count);
      TRY_ASSIGN(const std::string answer, ask_node(out.take()));
      Reader in(answer);
      if (const auto version = in.text(); version != facts.version) return std::string(version);
      in.rest().copy(bytes.data(), count);
      offset += count;
      bytes = bytes.subspan(count);
    } while (!bytes.empty());
    return facts.version;
  }

  // Each read is a round trip to the node, even of a file on its disk.
  [[nodiscard]] uint64_t read_ahead_bytes() const override {
    return std::max<uint64_t>(read_ahead_bytes_, 64 << 10);
  }

 private:
  std::string name_;
  uint64_t read_ahead_bytes_;
};

}  // namespace

RequestHandler file_server_for(const std::string& url, const RasterOptions& options) {
  return std::bind_front(&FileServer::answer, std::make_shared<FileServer>(url, options));
}

// It keeps the question mark, since such a URL has no side files.
std::string url_for_sandbox(const std::string& url, const RasterOptions& options) {
  const std::string name = file_name_of(url, options);
  return name == url ? name : name + '?';
}

void fetch_files_from_node(RasterOptions& options) {
  options.open_by_node = [](const std::string& name) -> OpenedFile {
    TRY_ASSIGN(const std::string answer, ask_node(request_to(FileRequest::open, name).take()));
    return std::make_unique<ServedFile>(name, Reader(answer));
  };
  options.list_by_node = []() -> Result<std::vector<FileVersion>> {
    TRY_ASSIGN(const std::string answer, ask_node(request_to(FileRequest::list).take()));
    std::vector<FileVersion> files;
    for (Reader in(answer); !in.at_end();) {
      files.push_back({std::string(in.text()), std::string(in.text())});
    }
    return files;
  };
}

}  // namespace patchcensus
