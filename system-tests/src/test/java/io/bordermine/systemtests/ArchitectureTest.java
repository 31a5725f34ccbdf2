package io.bordermine.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.bordermine.core.plan.BasketPredicate;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ArchitectureTest {
  private static final List<String> MODULES =
      List.of(
          "core",
          "runtime",
          "simulation",
          "protocol",
          "server",
          "export",
          "coordinator",
          "counting",
          "formats",
          "site",
          "node",
          "client",
          "workload",
          "cli");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.bordermine");

  @Test
  void modulesDependOnlyOnEarlierModules() {
    classes().should().resideInAnyPackage(toPackages(MODULES)).check(CLASSES);
    for (int index = 1; index < MODULES.size(); index++) {
      assertIndependent(MODULES.subList(0, index), MODULES.subList(index, index + 1));
    }
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.bordermine.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void crossSiteCodeHasNoBasketType() {
    List<String> crossSiteModules = List.of("core", "protocol", "coordinator");
    assertIndependent(crossSiteModules, List.of("counting", "formats", "site"));
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(crossSiteModules))
        .and()
        // It is a condition of a query, and holds no basket.
        .doNotBelongToAnyOf(BasketPredicate.class)
        .should()
        .haveSimpleNameContaining("Basket")
        .check(CLASSES);
  }

  @Test
  void oracleSharesNoCodeWithEngine() {
    assertIndependent(
        List.of("workload"), List.of("core.plan", "protocol", "coordinator", "counting", "site"));
  }

  private static void assertIndependent(List<String> modules, List<String> forbiddenModules) {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(modules))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPackages(forbiddenModules))
        .check(CLASSES);
  }

  private static String[] toPackages(List<String> modules) {
    return modules.stream().map(name -> "io.bordermine." + name + "..").toArray(String[]::new);
  }
}
