// export and import. The Python tests have the kinds of array.

#include <deque>
#include <fstream>

#include "cli/command_line.h"

namespace sluice::test {
namespace {

namespace fs = std::filesystem;

MATCHER_P2(ExitsWith, code, phrase, "") { return Exits(arg, code, {phrase}); }
MATCHER(Succeeds, "") { return Exits(arg, 0); }

class Export : public testing::Test {
 protected:
  void SetUp() override {
    Output(source.InFolder("up --nodes 4 --memory 160MiB"));
    Output(target.InFolder("up --nodes 3 --memory 192MiB"));
  }

  [[nodiscard]] Outcome Save(const std::string& more = "") const {
    return source.Run("export --to " + saved.native() + more);
  }
  [[nodiscard]] Outcome Load(const std::string& more = "") const {
    return target.Run("import --from " + saved.native() + more);
  }
  // Runs the parts that are named, of three, all at once.
  [[nodiscard]] std::vector<Outcome> InParts(const Deployment& cluster, const std::string& line,
                                             const std::vector<int>& parts = {0, 1, 2}) const {
    std::deque<Process> running;
    for (const int part : parts) {
      running.emplace_back(SluiceCommand(Line(line, {saved, "--part", fmt::format("{}/3", part),
                                                     "--cluster", cluster.cluster_file()})));
    }
    std::vector<Outcome> outcomes;
    for (Process& part : running) outcomes.push_back(part.Wait());
    return outcomes;
  }
  [[nodiscard]] std::vector<int> CompleteInTarget() const {
    std::vector<int> steps;
    const nlohmann::json status = target.Status();
    for (const auto& step : status.at("buffers")) {
      if (step.at("state") == "ready") steps.push_back(step.at("step"));
    }
    return steps;
  }
  static void Damage(const fs::path& file, std::streamoff at) {
    std::fstream stream(file);
    const auto was = static_cast<char>(stream.seekg(at).get());
    stream.seekp(at).put(static_cast<char>(was ^ 1));
  }

  Deployment source;
  Deployment target;
  const fs::path saved = source.scratch() / "saved";
};

TEST_F(Export, CarriesStepsWithWhoHasReleasedThemAndTheEndOfTheStream) {
  const std::string data = Noise(70 * kMiB + 1);
  Output(source.Run(
      fmt::format("declare ocean 0 --bytes {} --participants 1 --consumers 40", data.size())));
  Output(source.Run("put ocean 0 --participant 0 --offset 0 -", data));
  for (int rank = 0; rank < 40; rank += 2) {
    Output(source.Run(fmt::format("release ocean 0 --consumer {}", rank)));
  }
  Output(source.Run("close ocean"));
  Output(Save());
  EXPECT_EQ(source.Status().at("buffers").at(0).at("lagging").at(0).at("unreleased_count"), 20);

  for (const char* threads : {" --threads 1", " --threads 5"}) Output(Load(threads));
  EXPECT_EQ(target.Status().at("buffers").at(0).at("lagging").at(0).at("unreleased_count"), 20);
  EXPECT_TRUE(Exits(target.Run("next ocean --consumer 38"), 4));
  EXPECT_TRUE(Output(target.Run("get ocean 0 --consumer 39 -o -")) == data);
  for (int rank = 1; rank < 40; rank += 2) {
    Output(target.Run(fmt::format("release ocean 0 --consumer {}", rank)));
  }
  Output(Load());
  EXPECT_TRUE(Exits(target.Run("next ocean --consumer 39"), 4)) << "a repeat delivers nothing";
}

TEST_F(Export, AndImportAreFinishedByARepeatAfterAKill) {
  const std::string data = Noise(20 * kMiB);
  for (const int step : {0, 1, 2, 3}) source.Put(data, step);
  const auto kill_when = [&](const Deployment& cluster, const std::string& line, auto begun) {
    const Process command(
        SluiceCommand(Line(line, {saved, "--threads", "1", "--cluster", cluster.cluster_file()})));
    EXPECT_TRUE(Eventually(begun));
  };
  kill_when(source, "export --to", [&] { return fs::exists(saved / "ocean"); });
  Output(Save());
  kill_when(target, "import --from", [&] { return !target.Status().at("buffers").empty(); });
  Output(Load());
  for (const int step : {0, 1, 2, 3}) EXPECT_TRUE(target.Holds(data, step));
  for (const auto& entry : fs::recursive_directory_iterator(saved)) {
    EXPECT_THAT(entry.path().native(), Not(HasSubstr("draft")));
  }
}

TEST_F(Export, AndImportAreSharedByParts) {
  const std::vector<std::string> steps{Noise(70 * kMiB), "a", "b", "c"};
  for (int step = 0; step < std::ssize(steps); ++step) source.Put(steps[step], step);
  Output(source.Run("close ocean"));
  const std::vector<Outcome> first = InParts(source, "export --to");
  EXPECT_THAT(first, Each(Succeeds()));
  EXPECT_THAT(first[0].out, Not(HasSubstr("part 0 did")));
  Damage(saved / "ocean/1/bytes/0", 0);
  EXPECT_THAT(InParts(source, "export --to"), Each(Succeeds()));

  EXPECT_THAT(InParts(target, "import --from"), Each(Succeeds()));
  for (int step = 0; step < std::ssize(steps); ++step) {
    EXPECT_TRUE(target.Holds(steps[step], step));
    target.Release(step);
  }
  EXPECT_THAT(InParts(target, "import --from"), Each(Succeeds()));
  EXPECT_TRUE(Exits(target.Run("next ocean --consumer 0"), 4));
}

TEST_F(Export, SavesTheShareOfAPartThatIsLost) {
  for (const int step : {0, 1, 2}) source.Put(std::to_string(step), step);
  EXPECT_THAT(Output(Save(" --part 0/3 --wait 5s")),
              testing::AllOf(HasSubstr("Part 1 has not"), HasSubstr("Part 2 has not")));
  EXPECT_THAT(InParts(source, "export --to", {1, 2}), Each(Succeeds())) << "they may come late";
  Output(Load());
  for (const int step : {0, 1, 2}) EXPECT_TRUE(target.Holds(std::to_string(step), step));
}

TEST_F(Export, WithoutItsFirstPartFailsAndARepeatTrustsOnlyFilesThatAreThere) {
  for (const int step : {1, 2}) source.Put(std::to_string(step), step);
  EXPECT_THAT(InParts(source, "export --wait 4s --to", {1, 2}), Each(ExitsWith(75, "part 0")));
  EXPECT_THAT(saved / "ocean", Not(Exists()));
  fs::remove_all(fs::directory_iterator(saved / ".drafts")->path() / "bytes");
  const std::vector<Outcome> again = InParts(source, "export --to");
  EXPECT_THAT(again, Each(Succeeds()));
  EXPECT_THAT(again[0].out, HasSubstr("part 0 did"));
  Output(Load());
  for (const int step : {1, 2}) EXPECT_TRUE(target.Holds(std::to_string(step), step));
}

TEST_F(Export, AndAnImportThatLacksAPartFailsUntilAnyRepeat) {
  const std::string data = Noise(40 * kMiB);
  source.Put(data);
  source.Put("later", 1);
  Output(Save());
  EXPECT_THAT(InParts(target, "import --wait 2s --from", {0, 2}), Each(ExitsWith(75, "")));
  EXPECT_THAT(CompleteInTarget(), testing::IsEmpty());
  Output(Load());
  EXPECT_TRUE(target.Holds(data));
  EXPECT_TRUE(target.Holds("later", 1));
}

TEST_F(Export, RefusesAPartThatCannotBe) {
  for (const char* part : {"3/3", "1", "1/", "/2", "0/0", "-1/2", "1/2x", "0/99999999999"}) {
    EXPECT_TRUE(Exits(Save(fmt::format(" --part={}", part)), 2, {"I/N"})) << part;
  }
}

TEST_F(Export, ThatFailedShowsAsAGapWhichAnImportDoesNotPassUnasked) {
  for (const int step : {0, 1, 2}) source.Put(step == 1 ? Noise(kMiB) : "small", step);
  Words limited = SluiceCommand({"export", "--to", saved, "--cluster", source.cluster_file()});
  limited.insert(limited.begin(), {"/usr/bin/prlimit", "--fsize=100000"});
  EXPECT_TRUE(
      Exits(Process(limited).Wait(), 1, {"1 step was not exported", "step 1", "too large"}));
  EXPECT_TRUE(Exits(Load(), 6, {"2 steps were not imported", "not finished", "--skip-gaps"}));
  EXPECT_THAT(CompleteInTarget(), testing::ElementsAre(0));
  EXPECT_TRUE(Exits(Load(" --skip-gaps"), 6, {"1 step was not imported"}));
  EXPECT_THAT(CompleteInTarget(), testing::ElementsAre(0, 2));
}

TEST_F(Export, WithAnyDamageIsRefusedUntilARepeatMendsIt) {
  const std::string data = Noise(9 * kMiB);
  source.Put(data);
  Output(Save());
  const fs::path chunk = saved / "ocean/0/bytes/1";
  const std::vector<std::function<void()>> mishaps{
      [&] { Damage(chunk, 1000); }, [&] { fs::resize_file(chunk, 1000); },
      [&] { fs::remove(chunk); }, [&] { Damage(saved / "ocean/0/.sluice.json", 15); },
      [&] { fs::resize_file(saved / "ocean/0/.sluice.json", 100); }};
  for (const auto& mishap : mishaps) {
    mishap();
    EXPECT_TRUE(Exits(Load(), 6, {saved / "ocean/0"}));
    EXPECT_THAT(CompleteInTarget(), testing::IsEmpty());
    Output(Save());
  }
  Output(Load());
  EXPECT_TRUE(target.Holds(data));
}

TEST_F(Export, NamesAHalfFilledStepAndSavesTheRest) {
  source.Put("whole");
  Output(source.Run("declare ocean 1 --bytes 2 --participants 2 --consumers 1"));
  Output(source.Run("put ocean 1 --participant 0 --offset 0 --run model -", "a"));
  EXPECT_TRUE(Exits(Save(), 3, {"step 1"}));
  EXPECT_TRUE(Exits(Load(), 3, {"step 1"}));
  EXPECT_TRUE(target.Holds("whole"));
  Output(source.Run("abort ocean 1"));
  Output(Save());
  Output(Load());
}

TEST_F(Export, AgainFollowsReleasesAndRewinds) {
  for (const int step : {0, 1, 2}) source.Put("old", step);
  Output(Save());
  source.Release(0);
  Output(source.Run("rewind ocean 1"));
  source.Put("new", 1, 1);
  Output(Save());
  Output(Load());
  EXPECT_THAT(CompleteInTarget(), testing::ElementsAre(1));
  EXPECT_TRUE(target.Holds("new", 1));
  EXPECT_THAT(saved / "ocean/0/bytes/0", Exists()) << "it is an archive too";
}

TEST_F(Export, AndImportNeverReplaceAnotherClustersStep) {
  source.Put("first");
  target.Put("other");
  Output(Save());
  EXPECT_TRUE(Exits(target.Run("export --to " + saved.native()), 1, {"another folder"}));
  EXPECT_TRUE(Exits(Load(" --skip-gaps"), 1, {"step 0"}));
  EXPECT_TRUE(target.Holds("other"));
  EXPECT_EQ(source.scratch().Read(saved / "ocean/0/bytes/0"), "first");
}

// A stream remembers what its last three freed steps were.
TEST_F(Export, AndImportFailWhereAnotherStepOfThatNumberWasFreedLongAgo) {
  for (const int step : {0, 9}) source.Put("first", step);
  Output(Save());
  for (const int step : {0, 1, 2, 3, 4}) {
    target.Put("other", step);
    target.Release(step);
  }
  EXPECT_TRUE(Exits(Load(), 1, {"2 steps were not imported", "step 0", "no receipt"}));
  EXPECT_TRUE(Exits(Load(" --skip-gaps"), 1, {"1 step was not imported", "step 0"}));
  EXPECT_TRUE(target.Holds("first", 9));
}

TEST_F(Export, AndImportMayBeRepeatedLongAfterTheStepsWereFreed) {
  const std::vector steps{0, 1, 2, 3, 4, 5};
  for (const int step : steps) source.Put("first", step);
  Output(Save());
  Output(Load());
  for (const int step : steps) target.Release(step);
  Output(Load());
  EXPECT_THAT(CompleteInTarget(), testing::IsEmpty());

  for (const int step : steps) source.Release(step);
  EXPECT_TRUE(Exits(source.Run("import --from " + saved.native()), 1, {"no receipt"}))
      << "a receipt speaks for one cluster";
}

TEST_F(Export, OfAnotherAttemptNeitherMixesWithAnImportedStepNorReleasesIt) {
  const auto put = [&](const char* bytes, const std::string& attempt) {
    Output(source.Run("declare ocean 0 --bytes 3 --participants 1 --consumers 2 " + attempt));
    Output(source.Run("put ocean 0 --participant 0 --offset 0 - " + attempt, bytes));
  };
  put("old", "--attempt 0");
  Output(Save());
  Output(Load());
  Output(source.Run("rewind ocean 0"));
  put("new", "--attempt 1");
  source.Release();
  Output(Save());
  EXPECT_TRUE(Exits(Load(), 1, {"another step"}));
  EXPECT_TRUE(target.Holds("old"));
}

TEST_F(Export, CarriesTheEndOfAStreamThatHasNoStepLeft) {
  source.Put("read");
  source.Release();
  Output(source.Run("close ocean"));
  Output(Save());
  Output(Load());
  EXPECT_TRUE(Exits(target.Run("next ocean --consumer 0"), 4));
}

TEST_F(Export, KeepsAnyNameInsideItsFolder) {
  const Words names{"../up", ".", ".zgroup", "a/b", "a%2Fb", "\xff\n", std::string(255, '/')};
  const auto run = [](const Deployment& cluster, const std::string& line, const std::string& name,
                      const std::string& input = "") {
    return Output(RunSluice(Line(line, {"--cluster", cluster.cluster_file(), name, "0"}), input));
  };
  for (const std::string& name : names) {
    run(source, fmt::format("declare --bytes {} --participants 1 --consumers 1", name.size()),
        name);
    Output(RunSluice(
        Line("put --participant 0 --offset 0 --cluster", {source.cluster_file(), name, "0", "-"}),
        name));
  }
  Output(Save());
  Output(Load());
  for (const std::string& name : names) EXPECT_EQ(run(target, "get --consumer 0 -o -", name), name);
  EXPECT_EQ(std::distance(fs::directory_iterator(saved), {}), std::ssize(names) + 3);
}

TEST_F(Export, TakesOnlyTheNamedStreamsAndRefusesUnknownOnes) {
  source.Put("hello");
  Output(source.Run("declare ice 0 --bytes 1 --participants 2 --consumers 1"));
  Output(source.Run("put ice 0 --participant 0 --offset 0 --run model -", "a"));
  EXPECT_TRUE(Exits(Load(), 1, {"is no export"}));
  EXPECT_TRUE(Exits(Save(" ocaen"), 1, {"no stream 'ocaen'"}));
  Output(Save(" ocean"));
  EXPECT_TRUE(Exits(Load(" ice"), 1, {"no stream 'ice'"}));
  Output(Load(" ocean"));
  EXPECT_TRUE(target.Holds("hello"));
}

}  // namespace
}  // namespace sluice::test
