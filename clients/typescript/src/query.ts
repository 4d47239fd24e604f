/** PageSelection has the fields that select one page. */
export interface PageSelection {
  /** The site that owns the records. Without one, they are the global records. */
  site?: string;
  /** Bounds the records of the page. The default is 100, and the maximum 10,000. */
  limit?: number;
  /** That of the previous page. A page's cursor is empty after the last one. */
  cursor?: string;
}

/** Range selects the records whose names start with prefix, are at least start and are below end, in the byte order of their names. */
export interface Range extends PageSelection {
  affinity?: string;
  prefix?: string;
  start?: string;
  end?: string;
}

/** Lookup selects the records that have one term of an index that the nodes registered with Index.Register. */
export interface Lookup extends PageSelection {
  index: string;
  term: string | Uint8Array;
}

/** copyRange returns a plain object with the fields of range, which may be inherited. */
export function copyRange(range: Range): Range {
  return copySelection(range, ["affinity", "prefix", "start", "end"]);
}

/** copyLookup returns a plain object with the fields of lookup, which may be inherited. */
export function copyLookup(lookup: Lookup): Lookup {
  return copySelection(lookup, ["index", "term"]);
}

function copySelection<Selection extends PageSelection>(selection: Selection, fieldNames: (keyof Selection)[]): Selection {
  // The spread keeps unknown fields for the validation, but omits the getters of a class.
  const copy = { ...selection };
  for (const name of ["site", "limit", "cursor", ...fieldNames] as (keyof Selection)[]) {
    copy[name] ??= selection?.[name];
  }
  return copy;
}
