#include "control/result_pages.h"

#include <gmock/gmock.h>
#include <numeric>
#include <random>

#include "census/result_text.h"
#include "store/memory_store.h"

namespace patchcensus {
namespace {

using ::testing::HasSubstr;

const std::string folder = "results/job/attempt/";
const Json document{{"run", {{"seconds", 1}}}};

std::vector<std::string> random_entries(size_t regions, size_t most_numbers, std::mt19937& random) {
  std::vector<std::string> entries;
  for (size_t region = 0; region < regions; ++region) {
    std::vector<uint32_t> numbers(random() % most_numbers);
    std::ranges::generate(numbers, std::ref(random));
    entries.push_back(Json{{"region", region}, {"numbers", numbers}}.dump());
  }
  return entries;
}

// The regions are dealt out to the leaves in that order, and one lead gathers the leaves' entries.
void store_result(Store& store, const std::vector<std::string>& entries,
                  const std::vector<uint32_t>& order, size_t leaves, size_t max_inline_bytes) {
  EntryWriter lead(store, folder);
  for (size_t leaf = 0; leaf < leaves; ++leaf) {
    EntryWriter writer(store, folder);
    for (size_t i = leaf; i < order.size(); i += leaves) {
      ASSERT_TRUE(writer.add(order[i], entries[order[i]]));
    }
    ASSERT_TRUE(lead.add(writer.finish(max_inline_bytes).value()));
  }
  ASSERT_TRUE(write_result(store, folder,
                           {on_one_line(document), {}, lead.finish(max_inline_bytes).value()}));
}

std::vector<uint32_t> shuffled(size_t regions, std::mt19937& random) {
  std::vector<uint32_t> order(regions);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random);
  return order;
}

Result<std::vector<std::string>> pages_in(Store& store, uint64_t page_bytes) {
  TRY_ASSIGN(ResultFile result, read_result(store, folder));
  const ResultPages pages(std::move(result), folder, page_bytes);
  std::vector<std::string> texts;
  for (size_t page = 0; page < pages.size(); ++page) {
    TRY_ASSIGN(std::string text, pages.read_page(store, page));
    texts.push_back(std::move(text));
  }
  EXPECT_EQ(pages.total_bytes(), std::accumulate(texts.begin(), texts.end(), std::string()).size());
  return texts;
}

TEST(ResultPages, GiveTheTextOfRunHoweverTheEntriesWereDealtOut) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    const auto entries = random_entries(1 + random() % 200, 30, random);
    MemoryStore store;
    store_result(store, entries, shuffled(entries.size(), random), 1 + random() % 20,
                 random() % 3'000);
    const uint64_t page_bytes = 1 + random() % 5'000;
    std::string text;
    const auto pages = pages_in(store, page_bytes).value();
    for (const std::string& page : pages) {
      EXPECT_LT(page.size(), page_bytes + 500);
      text += page;
    }
    ASSERT_EQ(text, to_text(document, entries) + '\n') << "seed " << seed;
  }
}

TEST(ResultPages, OneTaskStoresItsEntriesAsItGoesInPartsOfBoundedSize) {
  std::mt19937 random(1);
  const auto entries = random_entries(2'000, 1'200, random);
  MemoryStore store;
  store_result(store, entries, shuffled(entries.size(), random), 1, 0);
  EXPECT_GT(store.contents.size(), 2);
  for (const auto& [key, bytes] : store.contents) EXPECT_LT(bytes.size(), 5 << 20);
  EXPECT_TRUE(pages_in(store, max_result_bytes).value()[0] == to_text(document, entries) + '\n');
}

// Leads merge in the order of arrival, so two attempts at one task may gather different parts.
TEST(ResultPages, ALateAttemptThatGatheredTheEntriesInAnotherOrderSpoilsNothing) {
  std::mt19937 random(1);
  const auto entries = random_entries(100, 30, random);
  MemoryStore store;
  store_result(store, entries, shuffled(entries.size(), random), 4, 0);
  const auto before = store.contents;
  EntryWriter late(store, folder);
  for (uint32_t region = 0; region < entries.size(); ++region) {
    ASSERT_TRUE(late.add(region, entries[region]));
  }
  ASSERT_TRUE(late.finish(0));
  EXPECT_GT(store.contents.size(), before.size());
  EXPECT_THAT(store.contents, testing::IsSupersetOf(before));
}

TEST(ResultPages, AFewEntriesNeedNoObjectButTheHead) {
  MemoryStore store;
  store_result(store, {"{}", "{}", "{}"}, {2, 0, 1}, 3, 1'000);
  EXPECT_EQ(store.contents.size(), 1);
}

TEST(ResultPages, APartThatIsMissingAlteredOrAnothersIsNamed) {
  MemoryStore sound;
  store_result(sound, {R"({"a":1})", R"({"b":2})"}, {0, 1}, 2, 0);
  const auto& [key, bytes] = *sound.contents.begin();
  for (const std::string& other : {std::string(), bytes.substr(1), "PCent001" + bytes,
                                   std::next(sound.contents.begin())->second}) {
    MemoryStore store = sound;
    store.contents[key] = other;
    if (other.empty()) store.contents.erase(key);
    const Error error = pages_in(store, 1).error();
    EXPECT_EQ(error.problem, Problem::damaged);
    EXPECT_THAT(error.message, HasSubstr(key));
  }
}

TEST(ResultPages, AHeadThatLacksOrRepeatsARegionIsDamaged) {
  for (const auto& order : std::vector<std::vector<uint32_t>>{{0, 2}, {0, 1, 1}}) {
    MemoryStore store;
    store_result(store, {"{}", "{}", "{}"}, order, 2, 0);
    EXPECT_EQ(pages_in(store, 1).error().problem, Problem::damaged);
  }
}

TEST(ResultFile, ALongOneIsReadOnlyAsFarAsItsMemoryIsReserved) {
  MemoryStore store;
  const std::string text = Json{{"warnings", {std::string(5 << 20, 'x')}}}.dump();
  ASSERT_TRUE(write_result(store, folder, {text}));
  const auto read_within = [&](uint64_t most_bytes) {
    return read_result(store, folder, [=](uint64_t bytes) {
      return bytes <= most_bytes ? Result<>() : fail(Problem::overloaded, "No room.");
    });
  };
  EXPECT_EQ(read_within(20 << 20).value().document, text);
  EXPECT_EQ(read_within(10 << 20).error().problem, Problem::overloaded);
}

}  // namespace
}  // namespace patchcensus
