#include "raster/web_file.h"

#include <cpl_vsi.h>
#include <charconv>
#include <cstring>
#include <mutex>
#include <utility>

#include "raster/untrusted_geotiff.h"

namespace patchcensus {
namespace {

constexpr uint64_t read_ahead_bytes = 128 << 10;

class WebFile {
 public:
  explicit WebFile(HttpRequest request) : request_(std::move(request)) {}

  // Fills the buffer from the present position, and learns the object's size.
  [[nodiscard]] bool fetch(uint64_t count) {
    const Result<> outcome = fetch_range(std::max(count, read_ahead_bytes));
    if (outcome) return true;
    buffer_.clear();
    const auto& [problem, message] = outcome.error();
    const CPLErrorNum kind = problem == Problem::unavailable ? CPLE_HttpResponse : CPLE_OpenFailed;
    GDAL(CPLError)(CE_Failure, kind, "%s", message.c_str());
    return false;
  }

  [[nodiscard]] size_t read(void* out, uint64_t count) {
    if (at_end()) return 0;
    count = std::min(count, size_ - position_);
    const bool held = position_ >= start_ && position_ + count <= start_ + buffer_.size();
    if (!held && !fetch(count)) return 0;
    std::memcpy(out, buffer_.data() + (position_ - start_), count);
    position_ += count;
    return count;
  }

  void seek(uint64_t offset, int whence) {
    position_ = offset + (whence == SEEK_END ? size_ : whence == SEEK_CUR ? position_ : 0);
  }
  [[nodiscard]] uint64_t position() const { return position_; }
  [[nodiscard]] bool at_end() const { return position_ >= size_; }

 private:
  [[nodiscard]] Result<> fetch_range(uint64_t count) {
    HttpRequest request = request_;
    request.headers.push_back(fmt::format("Range: bytes={}-{}", position_, position_ + count - 1));
    start_ = position_;
    buffer_.clear();
    request.on_body = [&](std::string_view member) {
      return buffer_.append(member).size() <= count;
    };
    auto response = http_call(request);
    if (buffer_.size() > count) return fail(Problem::bad_input, "the server does not serve ranges");
    if (!response) return fail(Problem::unavailable, "the server gave no whole answer");
    TRY(check_status(response->status));
    TRY(check_version(*response));
    if (start_ + buffer_.size() != std::min(start_ + count, size_)) {
      return fail(Problem::unavailable, "the server sent less than was asked for");
    }
    return {};
  }

  [[nodiscard]] Result<> check_status(int status) const {
    if (status == 206 || (status == 200 && start_ == 0)) return {};
    if (status == 200) return fail(Problem::bad_input, "the server does not serve ranges");
    if (status / 100 == 3) return fail(Problem::bad_input, "redirects are not followed");
    const bool may_pass = status >= 500 || status == 408 || status == 429;
    return fail(may_pass ? Problem::unavailable : Problem::bad_input, "the server answered {}",
                status);
  }

  [[nodiscard]] Result<> check_version(HttpResponse& response) {
    const std::string& range = response.headers["content-range"];  // "bytes 0-99/1234"
    uint64_t size = buffer_.size();
    std::from_chars(range.data() + (range.find('/') + 1), range.data() + range.size(), size);
    if (size_ != 0 && (size != size_ || response.headers["etag"] != etag_)) {
      return fail(Problem::bad_input, "it changed while it was being read");
    }
    size_ = size;
    etag_ = response.headers["etag"];
    return {};
  }

  HttpRequest request_;
  uint64_t size_ = 0;
  std::string etag_;
  uint64_t position_ = 0;
  uint64_t start_ = 0;  // Of the buffer, within the object.
  std::string buffer_;
};

// The one file that exists, and only while this thread is opening it.
constexpr const char* folder = "/vsiweb/";
constexpr std::string_view file_name = "map.tif";
thread_local const HttpRequest* opening = nullptr;

WebFile& file_of(void* handle) {
  return *static_cast<WebFile*>(handle);
}

void install_file_system() {
  VSIFilesystemPluginCallbacksStruct* calls = GDAL(VSIAllocFilesystemPluginCallbacksStruct)();
  calls->open = [](void*, const char* name, const char*) -> void* {
    if (opening == nullptr || name != file_name) return nullptr;
    auto file = std::make_unique<WebFile>(*opening);
    return file->fetch(0) ? file.release() : nullptr;
  };
  calls->read = [](void* handle, void* out, size_t size, size_t count) {
    return size == 0 ? 0 : file_of(handle).read(out, size * count) / size;
  };
  calls->seek = [](void* handle, vsi_l_offset offset, int whence) {
    file_of(handle).seek(offset, whence);
    return 0;
  };
  calls->tell = [](void* handle) -> vsi_l_offset { return file_of(handle).position(); };
  calls->eof = [](void* handle) -> int { return file_of(handle).at_end(); };
  calls->close = [](void* handle) {
    delete &file_of(handle);
    return 0;
  };
  GDAL(VSIInstallPluginHandler)(folder, calls);
  GDAL(VSIFreeFilesystemPluginCallbacksStruct)(calls);
}

}  // namespace

Dataset open_web_geotiff(const HttpRequest& request) {
  static std::once_flag once;
  std::call_once(once, install_file_system);
  opening = &request;
  Dataset dataset = open_untrusted_geotiff(fmt::format("{}{}", folder, file_name));
  opening = nullptr;
  return dataset;
}

}  // namespace patchcensus
