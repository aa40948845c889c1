#include "script.h"

#include <gtest/gtest.h>
#include <fstream>
#include <regex>
#include <sstream>

#include "packed/write_map.h"
#include "store/memory_store.h"
#include "support/drawn_map.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

std::vector<std::string> words_of(const std::string& line) {
  std::istringstream stream(line);
  return {std::istream_iterator<std::string>(stream), {}};
}

// The text before the first script, and then each script from its "== Name" line on.
std::vector<std::string> read_scripts(const std::string& path) {
  std::vector<std::string> scripts(1);
  std::ifstream file(path);
  CHECK(file.is_open(), "cannot read {}", path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("== ")) scripts.emplace_back();
    scripts.back() += line + "\n";
  }
  return scripts;
}

std::string transcript_of(const std::string& script, Stage& stage) {
  std::string transcript;
  std::istringstream lines(script);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(' ')) continue;
    transcript += line + "\n";
    if (!line.empty() && std::isalpha(line[0]) != 0) transcript += stage.run(line);
  }
  return transcript;
}

class ScriptTest : public testing::Test {
 public:
  ScriptTest(std::string path, size_t index, std::unique_ptr<Stage> stage)
      : path_(std::move(path)), index_(index), stage_(std::move(stage)) {}

  void TestBody() override {
    auto scripts = read_scripts(path_);
    const std::string transcript = transcript_of(scripts[index_], *stage_);
    if (std::getenv("REWRITE_SCRIPTS") == nullptr) {
      EXPECT_EQ(scripts[index_], transcript);
      return;
    }
    scripts[index_] = transcript;
    std::ofstream file(path_);
    for (const std::string& script : scripts) file << script;
  }

 private:
  std::string path_;
  size_t index_;
  std::unique_ptr<Stage> stage_;
};

}  // namespace

Duration Arguments::duration(size_t index) const {
  return number(index) * (words[index].ends_with("ms") ? 1ms : 1000ms);
}

uint32_t Arguments::option(const std::string& key, uint32_t otherwise) const {
  for (const std::string& word : words) {
    if (word.starts_with(key + "=")) return std::stoul(word.substr(key.size() + 1));
  }
  return otherwise;
}

class Stage::RecordedStore final : public Store {
 public:
  explicit RecordedStore(Stage& stage) : stage_(stage) {
    std::vector<Code> codes(4 * pack_side);
    for (size_t cell = 0; cell < codes.size(); ++cell) codes[cell] = cell / 100 % 2 == 0 ? 10 : 20;
    const DrawnMap map({2 * pack_side, 2}, codes);
    for (const char* folder : {"old/", "new/"})
      write_packed_map(map, {objects_, folder}, 1).value();
  }

  Result<std::string> get(const std::string& key) override {
    stage_.record("read " + key + (is_down ? " in vain" : ""));
    if (is_down) return fail(Problem::unavailable, "The store is down.");
    if (is_memory_short) return short_of_room();
    return objects_.get(key);
  }
  Result<> put(const std::string& key, std::string_view bytes) override {
    return objects_.put(key, bytes);
  }
  Result<> remove(const std::string& key) override { return objects_.remove(key); }
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    return objects_.list(folder);
  }
  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    return objects_.list_folders(folder);
  }

  bool is_down = false;
  bool is_memory_short = false;

 private:
  Stage& stage_;
  MemoryStore objects_;
};

Stage::Stage(uint64_t cache_bytes)
    : store_(std::make_shared<RecordedStore>(*this)),
      workloads_(store_,
                 {cache_bytes > 0 ? std::make_shared<DiskCache>(cache_folder.path(), cache_bytes)
                                  : nullptr}) {
  spdlog::set_level(spdlog::level::off);
  commands["show"] = [this](const Arguments& in) { shown_ = {in.words.begin(), in.words.end()}; };
  commands["wait"] = [this](const Arguments& in) { world_.run_for(in.duration(0)); };
  commands["steps-take"] = [this](const Arguments& in) { step_time_ = in.duration(0); };
  commands["lag"] = [this](const Arguments& in) { lag_ = in.duration(0); };
  commands["store"] = [this](const Arguments& in) { store_->is_down = in.has("down"); };
  commands["memory"] = [this](const Arguments& in) { store_->is_memory_short = in.has("short"); };
  commands["freeze"] = [this](const Arguments& in) {
    frozen_until_ = now() + in.duration(0);
    world_.run_for(in.duration(0));
  };
}

std::string Stage::run(const std::string& command_line) {
  const auto words = words_of(command_line);
  CHECK(commands.contains(words[0]), "a script has the unknown command {}", command_line);
  commands[words[0]](Arguments{{words.begin() + 1, words.end()}});
  world_.run_for({});
  return std::exchange(events_, {});
}

void Stage::after(Duration delay, std::function<void()> then) {
  world_.after(delay, [this, then = std::move(then)] {
    is_frozen() ? after(frozen_until_ - now(), then) : then();
  });
}

void Stage::offload(std::function<void()> work, std::function<void()> then) {
  after({}, std::move(work));
  after(step_time_, std::move(then));
}

void Stage::send(Lane lane, std::string_view address, std::string message) {
  lane_of_message = lane;
  on_sent(address, decode_message(message).value());
}

void Stage::record(const std::string& event) {
  if (!shown_.contains(words_of(event).front())) return;
  // A file's checksum and version would tie the transcripts to the stored formats.
  static const std::regex file_name(R"(-[0-9a-f]{16}(\.[a-z]+)\S*)");
  events_ += fmt::format("{:>9} ms  {}\n", now().time_since_epoch() / 1ms,
                         std::regex_replace(event, file_name, "$1"));
}

void Stage::repeat(Duration period, const std::function<bool()>& action) {
  if (action()) world_.after(period, [=, this] { repeat(period, action); });
}

Order Stage::order_for(const std::string& job_id, const Arguments& arguments) {
  if (arguments.has("import")) return {.job_id = job_id, .kind = import_kind, .request = "{}"};
  if (arguments.has("change")) {  // From the new map to the old one.
    return {.job_id = job_id,
            .kind = "change",
            .request = R"({"kind": "change"})",
            .map_folders = {"new/", "old/"},
            .carried = arguments.has("matrix")   ? "t"
                       : arguments.has("second") ? "a"
                                                 : ""};
  }
  return {.job_id = job_id,
          .urgent = arguments.has("urgent"),
          .kind = census_kind,
          .request = "{}" + std::string(arguments.option("long", 0) << 10, ' '),
          .map_folders = {arguments.has("map=new") ? "new/" : "old/"},
          .user = fmt::format("user-{}", arguments.option("user", 0)),
          .gives_way = arguments.has("gives-way")};
}

std::string Stage::answer_to(const Task& task) {
  LeafWatch watch;
  return workloads_.run_leaf(task.order, task.plan, {task.branch.rect}, watch).value().bytes;
}

bool register_scripts(const std::string& suite, const std::string& file,
                      const std::function<std::unique_ptr<Stage>()>& make_stage) {
  const std::string path = SOURCE_DIR "/tests/unit/cluster/scripts/" + file;
  const auto scripts = read_scripts(path);
  for (size_t index = 1; index < scripts.size(); ++index) {
    const std::string name = words_of(scripts[index])[1];
    testing::RegisterTest(suite.c_str(), name.c_str(), nullptr, nullptr, path.c_str(), 1,
                          [=] { return new ScriptTest(path, index, make_stage()); });
  }
  return true;
}

}  // namespace patchcensus
