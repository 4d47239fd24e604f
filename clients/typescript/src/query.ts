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
